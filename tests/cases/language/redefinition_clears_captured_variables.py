# Defining a built-in's name changes only the meaning of that name in existing
# closures. They keep their captured variables, also if a map has used a large list of closures.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

TRADE_COUNT = 50 if IS_CONTROL else 50000
result = run_alate("repl", "--nodes=1", input_text=f"""
(define (make-payoff call?) (lambda (spot) (round (if call? (- spot 100.) (- 100. spot)))))
(define call-payoff (make-payoff #t))
(define (compute-fee amount) (round amount))
(define book (map (lambda (amount) (lambda () (compute-fee amount))) (iota {TRADE_COUNT})))
(define fees (parallel-map (lambda (index) ((list-ref book index))) '(1 2)))
(call-payoff 110.)
(define (round number) (floor (+ number 0.5)))
(call-payoff 110.)
""")
check_equal("the payoff before and after the definition of round", ["10.0", "10.0"],
            result.stdout.split())
