# JOB5, P5: a job that a drain starts again computes the same result. A row of a dataset that its
# thunk captures is `eq?` to that row of `dataset-ref` in the first run, but not in a rerun, so the
# job silently has another result.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (dataset-put! 'book (map list (iota 5000 1)) '(a0 b0 c0))
  (define book (dataset-ref 'book))
  (job-submit 'risk
              (lambda ()
                (sleep 3)
                (apply + (map car (remove (lambda (row) (eq? row (last book)))
                                          (dataset-ref 'book))))))""")
if not IS_CONTROL:
    cluster.drain_node(client.evaluate_source("(cdr (assq 'node (job-status 'risk)))"))
check_equal("the job's result", "12497500", client.evaluate_source("(job-result 'risk)"))
