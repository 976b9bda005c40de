# A job that waits in `recv` does not start again for a failed node if its worker there had
# finished, or if a monitor has told it. It does if it has spawned a worker there just after the
# failure.
# case: timeout=90 severity=2
from harness import Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (wait-for-worker node seconds)
    (let ((parent (self)))
      (spawn node (lambda () (sleep seconds) (send parent 'finished)))
      (recv ('finished #t))))
  (define (submit-off-c0 name thunk)
    (let submit ((index 0))
      (let ((job (job-submit (list name index) thunk)))
        (if (eq? 'c0 (cdr (assq 'node (job-status job))))
            (begin (job-cancel! job) (submit (+ index 1)))
            job))))
  (define (count-runs job) (job-result job 40) (cdr (assq 'run-count (job-status job))))
  (define submitted-jobs
    (list (submit-off-c0 'finished (lambda () (wait-for-worker 'c0 0) (wait-for-worker 'a0 11)))
          (submit-off-c0 'monitored (lambda ()
                                      (spawn-monitor 'c0 (lambda () (sleep 100)))
                                      (wait-for-worker 'a0 11)))))
  (sleep 1)
  (define late-job (submit-off-c0 'late (lambda () (sleep 2) (wait-for-worker (last (nodes)) 0))))
  (sleep 1)""")
cluster.kill_machines("c")
check_equal("the run counts", "(1 1)",
            client.evaluate_source("(map count-runs submitted-jobs)", 60))
check_equal("the late job's result", "#t", client.evaluate_source("(job-result late-job 25)"))
