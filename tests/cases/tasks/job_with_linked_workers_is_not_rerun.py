# A job without effects starts again after the loss of one of its processes, also if it has linked
# to that process. The control runs the same thunk as a task of the job.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal, wait_until

JOB_COUNT = 12
THUNK = "(lambda () (await (async run-workers)))" if IS_CONTROL else "run-workers"
STATES_SOURCE = """
  (delete-duplicates (map (lambda (name) (cdr (assq 'state (job-status name)))) (jobs)))"""

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (run-workers)
    (let* ((parent (self))
           (workers (map (lambda (node)
                           (spawn-link node (lambda () (sleep 5) (send parent 'finished))))
                         (nodes))))
      (for-each (lambda (worker) (recv ('finished #t))) workers)
      'done))
  (for-each (lambda (index) (job-submit index {THUNK})) (iota {JOB_COUNT}))
  (sleep 1)""")
cluster.kill_machines("c")
wait_until(lambda: client.evaluate_source(STATES_SOURCE) == "(done)", 40)
check_equal("states of the jobs", "(done)", client.evaluate_source(STATES_SOURCE))
