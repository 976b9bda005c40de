# The owner's other references to a cell's first content follow a `define`, even if a large vector
# that reaches the same procedure was sent before. The control uses a small vector.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (share-cell! cell) (await (async (lambda () (box? cell)))) (if #f #f))
(define rate 1)
(define (compute-fee amount) (* amount rate))
(define pricers (make-vector {10 if IS_CONTROL else 200000} compute-fee))
(define pricer-count (await (async (lambda () (vector-length pricers)))))
(define models (list compute-fee))
(share-cell! (box models))
(define rate 2)
(list (compute-fee 1) ((car models) 1))
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "(2 2)", "\n".join(lines))
