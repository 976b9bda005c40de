# A spawn outlasts the sleep of its client, whose network returns 6 s after the wake, also if it is
# the client's first spawn on that server. The control has spawned there before the sleep.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"(define main (self)) (spawn '{'b0' if IS_CONTROL else 'a0'} (lambda () #t))")
client.submit_source("""
(capture-error (sleep 5) (spawn 'b0 (lambda () (send main 'started))) (recv (message message)))""")
time.sleep(2)
with cluster.partition_hosts("x", "ab"):
    with pause_processes([client.process.pid]):
        time.sleep(7)
    time.sleep(6)
check_equal("the spawned process's message", "started", client.read_output())
