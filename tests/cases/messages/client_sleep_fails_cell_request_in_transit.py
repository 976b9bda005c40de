# After a client sleeps, its processes finish, also one whose read of a server's cell was in
# transit. In the control, the client does not sleep.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(define rate (await (async 'a0 (lambda () (box 5)))))")
with cluster.partition_hosts("x", "a"):
    client.submit_source("(capture-error (unbox rate))")
    time.sleep(0.3)
    if not IS_CONTROL:
        with pause_processes([client.process.pid]):
            time.sleep(8)
check_equal("the content", "5", client.read_output())
