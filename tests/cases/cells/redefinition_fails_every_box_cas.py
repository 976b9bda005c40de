# `box-cas!` succeeds with the content that `unbox` has just returned, also after a `define` of a
# name that a procedure in the box uses. The control omits that `define`.
# case: severity=2
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define (compute-fee amount) (* amount (get-rate)))
(define hooks (box (list compute-fee)))
(define hook-count (await (async (lambda () (length (unbox hooks))))))
{"" if IS_CONTROL else "(define (get-rate) 2)"}
(let retry ((failure-count 0))
  (let ((old (unbox hooks)))
    (if (or (= failure-count 1000) (box-cas! hooks old (cons compute-fee old)))
        (list 'failures failure-count)
        (retry (+ failure-count 1)))))
""").stdout.strip()
check_condition(output.endswith("(failures 0)"),
                "(failures 0)", output)
