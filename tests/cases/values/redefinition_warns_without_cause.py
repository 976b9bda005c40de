# A `define` prints no warning if it is equal to the previous one, or if the shared cell no longer
# has a procedure. The control does not send the box.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (get-rate) 1)
(define model (box (lambda () (get-rate))))
(define rates ({"map" if IS_CONTROL else "parallel-map"} (lambda (_) ((unbox model))) '(1)))
(define (get-rate) 1)
(define rate ((unbox model)))
(set-box! model 0)
(define (get-rate) 2)
(list rate (unbox model))
""")
check_equal("the output", "(1 0)", result.stdout.strip())
