# A registry in a shared private variable can still grow after a `define`, and its older procedures
# use the new definition.
# The control omits the unrelated `spawn`.
# case: severity=3
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define-values (register-pricer! compute-prices)
  (let ((pricers '()))
    (values (lambda (pricer) (set! pricers (cons pricer pricers)))
            (lambda (amount) (map (lambda (pricer) (pricer amount)) pricers)))))
(register-pricer! (lambda (amount) (* amount (get-rate))))
(define first-prices (parallel-map compute-prices '(100)))
{"" if IS_CONTROL else "(define unrelated-pid (spawn (lambda () #t)))"}
(define (get-rate) 2)
(register-pricer! (lambda (amount) 0))
(parallel-map compute-prices '(100))
""").stdout.strip()
check_condition(output.endswith("((0 200))"), "((0 200))", output)
