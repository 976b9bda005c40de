# Tasks without effects read a dataset that was put while one server was cut off from the others,
# if their client reaches every server. The control has no partition.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
owner = cluster.connect_client()
# Each client selects its entry at random.
clients = [cluster.connect_client(host="y") for _ in range(10)]
with cluster.partition_hosts("" if IS_CONTROL else "c", "abx"):
    time.sleep(8)
    owner.run_setup("(dataset-put! 'rate 2)")
    for client in clients:
        client.submit_source("""
          (capture-error
            (apply + (parallel-map (lambda (index) (* index (dataset-ref 'rate))) (iota 40))))""")
    check_equal("the sums of all clients", {"1560"}, {client.read_output(50) for client in clients})
