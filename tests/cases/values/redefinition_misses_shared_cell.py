# After a `define`, the process's existing procedures use the new binding. That includes a
# procedure that is stored in an assigned variable which an earlier map has used. An error is
# accepted instead.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

MAP_PROCEDURE = "map" if IS_CONTROL else "parallel-map"
result = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-volatility) 20)
(define (price-call spot) (* spot (get-volatility)))
(define pricers '())
(define (register-pricer! kind pricer) (set! pricers (cons (cons kind pricer) pricers)))
(register-pricer! 'call price-call)
(define (price-trade spot) ((cdr (assq 'call pricers)) spot))
(define first-prices ({MAP_PROCEDURE} price-trade '(100)))
(define (get-volatility) 40)
(list (price-call 100) (price-trade 100) (car ({MAP_PROCEDURE} price-trade '(100))))
""")
output = result.stdout.strip()
check_condition(output.endswith("(4000 4000 4000)") or "error" in output,
                "(4000 4000 4000) or an error", output)
