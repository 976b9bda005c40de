# Every uncaught error that no link or monitor observes is printed at the client, also while
# another process on that server streams results to the client. There is no fault.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

ERROR_COUNT = 40

result = run_alate("eval", "--nodes=1", "--threads=2", f"""
  (define parent (self))
  (define (stream-results)
    (let ((deadline (+ (current-second) 3)))
      (do ((index 0 (+ index 1))) ((> (current-second) deadline) (send parent 'end))
        (send parent (make-f64vector 4000 (inexact index)))
        {"(sleep 0.01)" if IS_CONTROL else ""})))
  (define (start-failing-workers)
    (do ((index 0 (+ index 1))) ((= index {ERROR_COUNT}))
      (sleep 0.05)
      (spawn (lambda () (error "invalid position" index)))))
  (spawn 'n0 stream-results)
  (spawn 'n0 start-failing-workers)
  (do () ((eq? (recv) 'end)))
  (sleep 3)""")
check_equal("the exit status", 0, result.returncode)
check_equal("the number of printed errors", ERROR_COUNT, result.stdout.count("uncaught error in"))
