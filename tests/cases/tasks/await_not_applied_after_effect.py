# `await` reports the outcome not-applied only if the task has caused no effect, also in a
# process that has received the task from the node that called `async`, when that node is down.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define trade-count (box 0))
  (define (start-task) (async 'b0 (lambda () (box-add! trade-count 1) (sleep 60))))
  (define task {"(start-task)" if IS_CONTROL else "(run-on-node 'b0 start-task)"})
  (do () ((= (unbox trade-count) 1)) (sleep 0.05))""")
cluster.kill_node("b0")
time.sleep(5)
output = client.evaluate_source("""
  (guard (raised ((node-down-error? raised) (list (error-outcome raised) (unbox trade-count))))
    (await task))""")
check_condition(output == "(unknown 1)", "(outcome trade-count) = (unknown 1)", output)
