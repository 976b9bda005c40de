# A procedure in a shared cell follows a `define`, also if a task stored it, as the first user of a
# lazily built model does. In the control, the REPL builds the model before the first map.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define pricer #f)
(define (price-trade amount)
  (unless pricer (set! pricer (lambda (notional) (* notional (get-rate)))))
  (pricer amount))
{"(define warm-up (price-trade 1))" if IS_CONTROL else ""}
(define first-prices (parallel-map price-trade '(100)))
(define (get-rate) 2)
(list (price-trade 100) (parallel-map price-trade '(100)))
""").stdout.strip()
check_condition(output == "(200 (200))",
                "(200 (200))", output)
