# The tasks of a map do not wait for each other after a memoized call has raised and
# the task has handled the error. The map needs about 0.2 s of CPU time.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

MISSING_PRICE = "0" if IS_CONTROL else '(error "no price for" key)'
result = run_alate("eval", "--nodes=1", "--threads=2", f"""
  (define look-up-price (memoize (lambda (key) (if (odd? key) {MISSING_PRICE} key))))
  (define (compute-for-1-ms)
    (do ((step 0 (+ step 1)) (sum 0.0 (+ sum (sqrt (+ sum step))))) ((= step 100000) sum)))
  (define (value-book book)
    (fold (lambda (index total)
            (compute-for-1-ms)
            (+ total (guard (raised (#t 0)) (look-up-price (modulo (+ index (* 3 book)) 20)))))
          0 (iota 20)))
  (await (async (lambda () (parallel-map value-book (iota 8)))) 8)""")
check_equal("the result within 8 s", "(90 90 90 90 90 90 90 90)", result.stdout.splitlines()[0])
