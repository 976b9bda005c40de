# While no server is down, a job that raises a node-down error is tried 3 times, also after a disk
# has been replaced. The control restarts the machine with its disk.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(job-submit 'lost (lambda () (group-join! 'workers) (sleep 1000))) (sleep 1)")
machine = client.evaluate_source("(cdr (assq 'node (job-status 'lost)))")[0]
cluster.stop_machines(machine)
cluster.start_machines(machine, is_empty=not IS_CONTROL)
client.run_setup("""
  (sleep 5)
  (job-submit 'dependent (lambda () (job-result 'lost)))
  (capture-error (job-result 'dependent 25))""", 45)
check_equal("state and run-count", "(failed 3)", client.evaluate_source("""
  (map (lambda (key) (cdr (assq key (job-status 'dependent)))) '(state run-count))"""))
