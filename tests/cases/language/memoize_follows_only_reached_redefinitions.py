# A redefinition repeats a memoized call only if it changes a variable that an argument reaches.
# case: severity=1
from harness import check_equal, run_alate

result = run_alate("repl", input_text="""
(define call-count 0)
(define run-model
  (memoize (lambda (models) (set! call-count (+ call-count 1)) ((car models) 100))))
(define rate 5)
(define unrelated 1)
(define (get-rate) rate)
(define helpers (list get-rate))
(define (price-bond notional) (* notional ((car helpers))))
(define (sample-model) (let ((price (run-model (list price-bond)))) (list price call-count)))
(sample-model)
(define unrelated 2)
(sample-model)
(define rate 5)
(sample-model)
(define rate 6)
(sample-model)
(define unrelated 3)
(sample-model)
(define helpers (list (lambda () 7)))
(sample-model)
""")
check_equal("the prices and call counts",
            ["(500 1)", "(500 1)", "(500 1)", "(600 2)", "(600 2)", "(700 3)"],
            result.stdout.splitlines())
