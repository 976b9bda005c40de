# Defining a built-in's name affects the closures that top-level variables reach. That
# includes those in a private, mutable vector of any size of which a copy was sent earlier. A
# warning is accepted instead.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

TRADE_COUNT = 50 if IS_CONTROL else 50000
output = run_alate("repl", "--nodes=1", input_text=f"""
(define book (vector-tabulate (lambda (index) (lambda () (round (+ index 0.5)))) {TRADE_COUNT}))
(define prices (parallel-map (lambda (index) ((vector-ref book index))) '(1 2)))
(define (round number) (floor (+ number 0.5)))
((vector-ref book 2))
""").stdout.strip()
check_condition(output == "3.0" or "warning" in output, "3.0 or a warning", output)
