# case: severity=3
"""A drain must rerun a long task without effects, also if it has a process on another server."""

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
  (define (run-task)
    {"" if IS_CONTROL else "(spawn 'c0 (lambda () (sleep 600)))"}
    (sleep (if (eq? (current-node) 'b0) 600 3))
    1)
  (define tasks (map (lambda (index) (async run-task)) (iota 60)))
  (sleep 1.5)""")
cluster.drain_node("b0")
check_equal("the sum of the results", "60", client.evaluate_source("(apply + (map await tasks))"))
