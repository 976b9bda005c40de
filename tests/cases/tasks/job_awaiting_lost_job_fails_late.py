# A job that waits for the result of a job that has failed with its node fails too, at once: that
# outcome is final, so the return of the node cannot help. The control cancels the first job.
# case: timeout=120 severity=3
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, wait_until

STATES_SOURCE = "(delete-duplicates (map (lambda (name) (get-field name 'state)) surviving-jobs))"

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (get-field name field) (cdr (assq field (job-status name))))
  (job-submit 'first (lambda () (open-output-file "{TEMPORARY_DIRECTORY}/output") (sleep 1000)))
  (for-each (lambda (index) (job-submit index (lambda () (job-result 'first)))) (iota 12))
  (sleep 1)
  (define surviving-jobs
    (remove (lambda (name) (eq? (get-field name 'node) (get-field 'first 'node))) (iota 12)))""")
if IS_CONTROL:
    client.run_setup("(job-cancel! 'first)")
else:
    cluster.kill_machines(client.evaluate_source("(get-field 'first 'node)")[0])
wait_until(lambda: client.evaluate_source(STATES_SOURCE) == "(failed)", 45)
check_equal("states of the waiting jobs", "(failed)", client.evaluate_source(STATES_SOURCE))
