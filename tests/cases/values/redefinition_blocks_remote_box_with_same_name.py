# A `define` does not affect a cell whose procedure uses a library's private variable with the same
# name and previous value. The control gives the library's variable another name.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define-library (tax) (export compute-tax) (import (scheme base))
  (begin (define {(name := "tax-rate" if IS_CONTROL else "rate")} 1)
         (define (compute-tax amount) (* {name} amount))))
(import (tax))
(define model
  (let ((parent (self)))
    (spawn (car (nodes)) (lambda () (send parent (box 0)) (recv)))
    (recv)))
(set-box! model compute-tax)
(define rate 1)
(define sent-rate (await (async (lambda () rate))))
(define rate 2)
(await (async (lambda () ((unbox model) 7))))
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "7", "\n".join(lines))
