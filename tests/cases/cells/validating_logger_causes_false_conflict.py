# Tasks may overwrite a status variable that was only printed while the list of their map was made,
# also if the logger can raise. In the control it cannot.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

VALIDATION = "" if IS_CONTROL else '(unless (string? text) (error "text is not a string" text))'

result = run_alate("eval", f"""
(define status "idle")
(define (log-text text) {VALIDATION} (format #t "[~a] ~a~%" status text))
(define (load-trades) (log-text "loading") (iota 20))
(define (price-trade trade) (set! status (format #f "pricing ~a" trade)) (* trade trade))
(define (price-trades) (parallel-map price-trade (load-trades)))
(price-trades)
(length (price-trades))""")
check_equal("the number of prices", "20", result.stdout.splitlines()[-1])
