# A registry in a shared variable follows a `define`, with no warning. The control uses no task.
# case: severity=3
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
check_condition(output == "(4000 4000 4000)",
                "(4000 4000 4000)", output)
