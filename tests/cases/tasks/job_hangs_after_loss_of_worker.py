# A job without effects that waits in `recv` for one of its processes starts again when the node of
# that process fails, as a task does. The control waits in `call`.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal, wait_until

THUNK = "call-workers" if IS_CONTROL else "receive-from-workers"
STATES_SOURCE = """
  (delete-duplicates (map (lambda (name) (cdr (assq 'state (job-status name)))) (jobs)))"""

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (receive-from-workers)
    (define parent (self))
    (define (run-worker) (sleep 5) (send parent 'finished))
    (for-each (lambda (worker) (recv ('finished #t)))
              (map (lambda (node) (spawn node run-worker)) (nodes))))
  (define (call-workers)
    (define (run-worker) (sleep 5) (recv (('call from _) (reply from #t))))
    (for-each (lambda (worker) (call worker 'finish 60))
              (map (lambda (node) (spawn node run-worker)) (nodes))))
  (for-each (lambda (index) (job-submit index {THUNK})) (iota 12))
  (sleep 1)""")
cluster.kill_machines("c")
wait_until(lambda: "running" not in client.evaluate_source(STATES_SOURCE), 40)
check_equal("states of the jobs", "(done)", client.evaluate_source(STATES_SOURCE))
