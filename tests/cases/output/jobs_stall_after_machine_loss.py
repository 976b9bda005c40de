# case: timeout=80 severity=2
# When the machine of an idempotent job is cut off, the job starts again and finishes,
# and the user's other jobs run. That also holds if its tasks had an effect, printed a line and
# returned large results.
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (simulate shard)
    (close-port (open-output-file (format "~a/shard-~a" (get-environment-variable "TMPDIR") shard)))
    (sleep 3)
    {"" if IS_CONTROL else '(display "simulated")'}
    (make-f64vector 500000 (inexact shard)))
  (job-submit 'eod (idempotent (lambda () (length (parallel-map simulate (iota 12))))))
  (sleep 1)""")
job_machine = client.evaluate_source("(cdr (assq 'node (job-status 'eod)))")[0]
with cluster.partition_hosts(job_machine, "abcx".replace(job_machine, "")):
    check_equal("the results of (the job, a later job)", "(12 42)", client.evaluate_source("""
      (list (capture-error (job-result 'eod 30))
            (capture-error (job-result (job-submit 'later (lambda () 42)) 15)))""", 60))
