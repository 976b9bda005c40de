# Cancelling a task or job kills its processes before they see the kill of their own tasks, so none
# reports an uncaught error.
# case: severity=3
from harness import check_equal, run_alate

result = run_alate("eval", "--nodes", 3, "--threads", 2, """
  (define main (self))
  (define (run-map) (parallel-map (lambda (index) (sleep 100)) (iota 6)))
  (define (run-workers)
    (parallel-map (lambda (node) (spawn node run-map)) (nodes))
    (sleep 0.02)
    (send main 'started)
    (run-map))
  (do ((index 0 (+ index 1))) ((= index 30) (sleep 0.2) 'finished)
    (let ((task (async run-workers)))
      (recv)
      (task-cancel! task))
    (job-submit index run-workers)
    (recv)
    (job-cancel! index))""")
check_equal("the output", "finished", result.stdout.strip())
