# Tasks that have not read a status variable overwrite it with a value that does not depend on it.
# They capture data whose loader has printed the status. The control's loader does not print it.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

output = run_alate("eval", "--nodes=2", f"""
(define status "loading")
(define (load-trades) (display {'"loading"' if IS_CONTROL else "status"}) (newline) (iota 20))
(define trades (load-trades))
(define (price-trade index)
  (set! status (format "trade ~a" index))
  (list-ref trades index))
(apply + (parallel-map price-trade (iota 20)))
""").stdout.strip()
check_equal("the output", "loading\n190", output)
