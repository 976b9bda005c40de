# After a client sleeps, its processes finish, also one that submits a job 8 s before the network
# returns. In the control, the network is available when the client wakes.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
client.submit_source("(capture-error (sleep 3) (job-submit 'risk (lambda () 42)))")
time.sleep(1)
with cluster.partition_hosts("y" if IS_CONTROL else "x", "a"):
    with pause_processes([client.process.pid]):
        time.sleep(8)
    time.sleep(8)
check_equal("the result", "risk", client.read_output(20))
