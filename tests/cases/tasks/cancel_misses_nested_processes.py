# task-cancel! and job-cancel! kill the processes that the task or job has started,
# also those that it started through a nested task that has finished.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

START = ("(spawn run-worker)" if IS_CONTROL
         else "(with-dataset 'prices (lambda (_) (spawn run-worker)))")
result = run_alate("eval", "--nodes=2", f"""
  (dataset-put! 'prices '(1 2 3))
  (define (count-writes-after-cancellation start cancel!)
    (let* ((counter (await (async 'n0 (lambda () (box 0)))))
           (run-worker (lambda () (do () (#f) (box-add! counter 1) (sleep 0.05))))
           (handle (start (lambda () {START} (sleep 60)))))
      (do () ((> (unbox counter) 5)) (sleep 0.05))
      (cancel! handle)
      (sleep 1)
      (let ((initial-count (unbox counter)))
        (sleep 1)
        (- (unbox counter) initial-count))))
  (list (count-writes-after-cancellation async task-cancel!)
        (count-writes-after-cancellation (lambda (thunk) (job-submit 'eod thunk)) job-cancel!))""")
check_equal("the writes from 1 s to 2 s after (task-cancel! job-cancel!)", "(0 0)",
            result.stdout.strip())
