# At the REPL too, the first send of a variable leaves the procedures in it eq? to the owner's.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define (compute-fee amount) (* amount (get-rate)))
(define model #f)
(set! model compute-fee)
(define fees ({"map" if IS_CONTROL else "parallel-map"} (lambda (amount) (model amount)) '(1 2)))
(eq? model compute-fee)
""")
check_equal("(eq? model compute-fee)", "#t", result.stdout.strip())
