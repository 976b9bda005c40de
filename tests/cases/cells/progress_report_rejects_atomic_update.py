# (set! results (cons (price-trade id) results)) stays atomic if the callee reads `results` only to
# print progress. The control prints with a plain `display` of the read.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

STATEMENTS = ["(display (length results))"] if IS_CONTROL else [
    '(format log-port "~a done~%" (length results))',
    "(let ((done-count (length results))) (display done-count))",
    '(for-each display (list (length results) " done"))',
]
outputs = [run_alate("eval", "--nodes=3", f"""
(define results '())
(define log-port (open-output-file "progress.log"))
(define (price-trade id) {statement} (* id 2))
(parallel-map (lambda (id) (set! results (cons (price-trade id) results))) (iota 50))
(newline)
(length results)""").stdout for statement in STATEMENTS]
check_equal("the result counts", ["50"] * len(STATEMENTS),
            ["update would be lost" if "would be lost" in output else output.split()[-1]
             for output in outputs])
