# The tasks of a map end with the process that called it, also if they have begun an effect
# and the caller ends because its node crashes.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster("a", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (count-tasks) (length (group-members 'tasks)))
  (define (run-task index) (group-join! 'tasks) (sleep 600))
  (define caller (spawn 'a1 (lambda () (parallel-map run-task (iota 12)))))
  (do () ((= (count-tasks) 12)) (sleep 0.05))""")
if IS_CONTROL:
    client.run_setup("(kill caller)")
else:
    cluster.kill_node("a1")
    cluster.restart_node("a1")
wait_until(lambda: client.evaluate_source("(count-tasks)") == "0", 15)
check_equal("the running tasks after 15 s", "0", client.evaluate_source("(count-tasks)"))
