# A job without effects that uses every node starts again, also if it was submitted in the seconds
# between the crash of a machine and its removal from `(nodes)`. The control submits the jobs before
# the crash.
# case: timeout=120 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (run-on-every-node)
    (for-each await (map (lambda (node) (async node (lambda () (sleep 3)))) (nodes))))
  (for-each (lambda (index)
              (spawn (lambda ()
                       (sleep (* index {0 if IS_CONTROL else 0.1}))
                       (capture-error (job-submit index run-on-every-node)))))
            (iota 60))
  (sleep 1)""")
cluster.kill_machines("c")
time.sleep(10)
cluster.start_machines("c")
check_equal("jobs that failed", "()", client.evaluate_source("""
  (filter (lambda (name) (captured-error? (capture-error (job-result name 30)))) (jobs))""", 80))
