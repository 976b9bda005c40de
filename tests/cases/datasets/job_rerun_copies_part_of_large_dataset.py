# JOB5, P5: rows that a job captures are those of the dataset in a rerun, as in the first run, also
# if the rest of the dataset has over 16 MB. The control has no rerun.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.connect_client().run_setup("""
  (dataset-put! 'book (cons (map list (iota 30000)) (make-f64vector 2500000 0.0)))
  (define rows (car (dataset-ref 'book)))
  (job-submit 'compare
              (idempotent (lambda ()
                            (do () ((member 'restarted (datasets))) (sleep 0.1))
                            (eq? rows (car (dataset-ref 'book))))))""")
if not IS_CONTROL:
    cluster.stop_machines("a")
    cluster.start_machines("a")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'restarted #t)")
check_equal("the job's result", "#t", client.evaluate_source("(job-result 'compare)"))
