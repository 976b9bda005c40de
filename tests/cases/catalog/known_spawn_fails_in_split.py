# While the servers are split, a pause of 2 s of a machine that the client reaches does not
# make a spawn on it raise node-down.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

CLIENT_COUNT = 6

cluster = Cluster("abc", node_count=3, max_memory="128M", has_namespaces=True)
# The error needs a client that has had no recent traffic with the node.
clients = [cluster.connect_client() for _ in range(CLIENT_COUNT)]
paused_pids = cluster.get_pids("c")
with cluster.partition_hosts("c", "" if IS_CONTROL else "ab"):
    # The other servers suspect machine c from 2.75 to 3.75 s after the split.
    time.sleep(2.7)
    with pause_processes(paused_pids):
        time.sleep(2)
        for client in clients:
            client.submit_source("""
              (map (lambda (node) (capture-error (run-on-node node current-node))) '(c0 c1 c2))""")
        time.sleep(0.1)
    outputs = {client.read_output() for client in clients}
check_equal("the results of all clients", {"(c0 c1 c2)"}, outputs)
