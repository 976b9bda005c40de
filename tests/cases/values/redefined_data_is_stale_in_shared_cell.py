# After a `define` of data, a procedure in a shared cell uses the new binding. A write to that data
# is seen by the procedure, or raises as it does before the `define`. The control omits the latter.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define rates (vector 1))
(define (compute-fee amount) (* amount (vector-ref rates 0)))
(define pricers (box (list compute-fee)))
(define (price-trade amount) ((car (unbox pricers)) amount))
(define first-prices (parallel-map price-trade '(100)))
{"" if IS_CONTROL else "(define rates (vector 2))"}
(define base-price (price-trade 100))
(guard (raised ((read-only-error? raised) 'read-only))
  (vector-set! rates 0 3)
  (list (compute-fee 100) (price-trade 100) (car (parallel-map price-trade '(100)))))
""").stdout.strip()
check_condition(output.endswith(("(300 300 300)", "read-only")),
                "(300 300 300) or read-only", output)
