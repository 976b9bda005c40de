# job-cancel! kills the processes of a job, also those of a run whose node has crashed.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, wait_until

cluster = Cluster("a", node_count=4, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (get-status key) (cdr (assq key (job-status 'feed))))
  (job-submit 'feed
              (idempotent
               (lambda ()
                 (spawn (if (eq? (current-node) 'a3) 'a2 'a3)
                        (lambda () (group-join! 'workers) (sleep 600)))
                 (sleep 600))))
  (do () ((pair? (group-members 'workers))) (sleep 0.05))""")
if not IS_CONTROL:
    node = client.evaluate_source("(get-status 'node)")
    cluster.kill_node(node)
    cluster.restart_node(node)
    is_rerun = wait_until(lambda: client.evaluate_source("(get-status 'run-count)") == "2", 20)
    check_condition(is_rerun, "a second run", "none")
time.sleep(1)
client.run_setup("(job-cancel! 'feed)")
wait_until(lambda: client.evaluate_source("(group-members 'workers)") == "()", 15)
check_equal("the processes of the job 15 s after job-cancel!", "()",
            client.evaluate_source("(group-members 'workers)"))
