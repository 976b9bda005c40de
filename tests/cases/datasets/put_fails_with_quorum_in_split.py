# While one of three machines is cut off from the other two, a client that reaches
# every server can put datasets, because it reaches a quorum and enough holders.
# case: timeout=120 severity=2
import time

import harness
from harness import IS_CONTROL, Cluster, check_equal

NODE_COUNT = 19
PUT_COUNT = 100

harness.CLUSTER_PORT_COUNT = 3 * NODE_COUNT
cluster = Cluster("abc", node_count=NODE_COUNT, max_memory="64M", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (start-put name)
    (async (current-node) (lambda () (capture-error (dataset-put! name (make-vector 5000 1))))))""")
# The control cuts machine c off from the client too.
with cluster.partition_hosts("c", "abx" if IS_CONTROL else "ab"):
    time.sleep(8)
    # These puts leave the nodes of machine c with the fewest copies, so the client prefers them.
    client.run_setup(f"(for-each await (map start-put (iota {PUT_COUNT})))")
    time.sleep(11)
    start_time = time.monotonic()
    output = client.evaluate_source(
        "(capture-error (dataset-put! 'prices (make-vector 5000 1)) 'stored)", 80)
    print(f"the put took {time.monotonic() - start_time:.1f} s")
check_equal("the outcome of the put", "stored", output)
