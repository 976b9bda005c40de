# The owner's reference to a promise that became the content of a shared box follows a `define`,
# both locally and in a later task. In the control, the promise's value is small.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=2", input_text=f"""
(define rate 5)
(define (get-price) (* 100 rate))
(define model (list get-price (iota {100 if IS_CONTROL else 3000})))
(define lazy-model (delay model))
(define shared-box (box lazy-model))
(await (async (lambda () (promise? (unbox shared-box)))))
(define (run-model) ((car (force lazy-model))))
(run-model)
(define rate 6)
(list (run-model) (await (async run-model)))
""")
check_equal("the local and the remote price", "(600 600)", result.stdout.strip().splitlines()[-1])
