# `dataset-ref` on a server that is cut off from every copy raises node-down after about
# one failure timeout, and not after one timeout for each holder and replica.
# case: severity=2
import harness
from harness import IS_CONTROL, Cluster, check_condition

NODE_COUNT = 12
MAX_SECONDS = 8

harness.CLUSTER_PORT_COUNT = 4 * NODE_COUNT
cluster = Cluster("abc", node_count=NODE_COUNT, max_memory="64M", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'prices (make-vector 5000 1))")
cluster.start_machines("d")
client.run_setup("(let wait () (unless (memq 'd0 (nodes)) (sleep 0.1) (wait)))")
with cluster.partition_hosts("d", "" if IS_CONTROL else "abc"):
    output = client.evaluate_source("""
      (run-on-node 'd0 (lambda ()
                         (let ((start-time (current-second)))
                           (capture-error (dataset-ref 'prices))
                           (- (current-second) start-time))))""")
check_condition(float(output) <= MAX_SECONDS, f"an outcome within {MAX_SECONDS} s", output)
