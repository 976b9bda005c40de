# A map reports the outcome not-applied only if no task caused an effect. Cancelling a task
# outside the map is an effect, also if `async` was called on the canceller's own node.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define task (run-on-node '{"b0" if IS_CONTROL else "a0"}
                            (lambda () (async 'b0 (lambda () (sleep 60))))))
  (define lost-box (run-on-node 'c0 (lambda () (box 0))))
  (dataset-put! 'prices 1 '(a0))""")
cluster.kill_node("c0")
time.sleep(5)
output = client.evaluate_source("""
  (list (guard (raised ((node-down-error? raised) (error-outcome raised)))
          (dataset-map (lambda (prices) (task-cancel! task) (unbox lost-box)) '(prices)))
        (guard (raised ((timeout-error? raised) 'running) (#t 'cancelled)) (await task 1)))""")
check_condition(output == "(unknown cancelled)", "(outcome task-state) = (unknown cancelled)",
                output)
