# A task reuses the memoized result of another task only if the call had no effect and
# depended only on its arguments. The value of a captured promise or of another memoized call is
# private to a task and mutable, so a call that reads or writes it must not be shared.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

# Tasks of separate `async` calls share no results.
MAP = ("(lambda (proc elements) (map (lambda (x) (await (async (lambda () (proc x))))) elements))"
       if IS_CONTROL else "parallel-map")
result = run_alate("eval", "--nodes=2", "--threads=2", f"""
  (define map-tasks {MAP})
  (define (count-wrong-results proc get-expected)
    (guard (raised ((read-only-error? raised) 0))
      (count (lambda (index result) (not (equal? result (get-expected index))))
             (iota 20) (map-tasks proc (iota 20)))))

  (define get-curve (memoize (lambda (currency) (vector 0))))
  (define compute-price (memoize (lambda (currency) (vector-ref (get-curve currency) 0))))
  (define curve (delay (vector 0)))
  (define compute-value (memoize (lambda () (vector-ref (force curve) 0))))
  (define get-generator (memoize (lambda () (make-rng 42))))
  (define draw-shock (memoize (lambda () (rng-uniform! (get-generator)))))

  (list (count-wrong-results
         (lambda (shift) (vector-set! (get-curve 'usd) 0 shift) (compute-price 'usd)) values)
        (count-wrong-results
         (lambda (shift) (vector-set! (force curve) 0 shift) (compute-value)) values)
        (count-wrong-results
         (lambda (index) (let ((shock (draw-shock))) (= shock (rng-uniform! (get-generator)))))
         not))""")
check_equal("wrong results of 20 after a (memoized read, promise read, memoized write)", "(0 0 0)",
            result.stdout.strip())
