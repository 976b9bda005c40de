# `(nodes)` and `(spawn-daemon thunk)` wait for the network of a client that has just woken, which
# returns 6 s after the wake. In the control it returns at once.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(define main (self)) (for-each monitor-node (nodes))")
with cluster.partition_hosts("x", "ab"):
    with pause_processes([client.process.pid]):
        time.sleep(5)
    time.sleep(0 if IS_CONTROL else 5)
    client.submit_source("""
      (capture-error (spawn-daemon (lambda () (send main 'started)))
                     (recv ('started (nodes))))""")
    time.sleep(0 if IS_CONTROL else 1)
check_equal("the servers", "(a0 b0)", client.read_output())
