# A variable that was sent as a constant can be assigned after it is defined again, also with the
# same value. The control defines another value.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (share-cell! cell) (await (async (lambda () (box? cell)))) (if #f #f))
(define rate 1)
(define (compute-fee amount) (* amount rate))
(define models (list compute-fee))
(share-cell! (box models))
(define rate {2 if IS_CONTROL else 1})
(set! rate 5)
(list rate (compute-fee 1))
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "(5 5)", "\n".join(lines))
