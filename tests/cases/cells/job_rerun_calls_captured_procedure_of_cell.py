# A procedure that a job has captured from a cell uses the newest definitions that were known at the
# submission, also in a rerun after the cell is gone. The control has no rerun.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.connect_client().run_setup("""
  (define (get-rate) 1)
  (define cell (await (async 'a0 (lambda () (box (list (vector 1) (lambda () (get-rate))))))))
  (define (get-rate) 2)
  (define (submit rows)
    (job-submit 'compare
                (idempotent (lambda ()
                              (do () ((member 'restarted (datasets))) (sleep 0.1))
                              (list (car rows) ((cadr rows)))))))
  (submit (unbox cell))""")
if not IS_CONTROL:
    cluster.stop_machines("a")
    cluster.start_machines("a")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'restarted #t)")
check_equal("the job's result", "(#(1) 2)", client.evaluate_source("(job-result 'compare)"))
