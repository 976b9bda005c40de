# A memoized call that draws from the default random source is not shared between tasks,
# also if it restores the state of the source, as a simulation with common random numbers does.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

RESTORATION = "" if IS_CONTROL else "(random-source-state-set! default-random-source state)"
result = run_alate("eval", "--nodes=2", "--threads=2", f"""
  (define (simulate-price spot)
    (let* ((state (random-source-state-ref default-random-source))
           (price (+ spot (random-integer 1000))))
      {RESTORATION}
      price))
  (define (run-paths simulate)
    (random-source-pseudo-randomize! default-random-source 1 2)
    (parallel-map (lambda (path) (simulate 0)) (iota 12)))
  (write (run-paths simulate-price))
  (newline)
  (run-paths (memoize simulate-price))""")
expected, actual = result.stdout.splitlines()
check_equal("the results with memoize", expected, actual)
