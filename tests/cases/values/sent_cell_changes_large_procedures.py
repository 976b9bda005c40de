# The first send of a box leaves a procedure in it `eq?` to the owner's, also if its data is large.
# In the control, the data is small.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define curve (make-vector {1 if IS_CONTROL else 5000} 1))
(define (get-rate) (vector-ref curve 0))
(define model (box get-rate))
(define rate (await (async (lambda () ((unbox model))))))
(eq? (unbox model) get-rate)
""")
check_equal("(eq? (unbox model) get-rate)", "#t", result.stdout.strip())
