# A sleeping client's work waits for it, and "the network may take 30 s to return". A wait in
# `job-result` raises node-down if the network returns 8 s after the client wakes, although a wait
# in `await` continues. In the control, the network is available when the client wakes.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(job-submit 'risk (lambda () (sleep 6) 42))")
client.submit_source("(capture-error (job-result 'risk))")
time.sleep(1)
with cluster.partition_hosts("y" if IS_CONTROL else "x", "abc"):
    with pause_processes([client.process.pid]):
        time.sleep(8)
    time.sleep(8)
check_equal("the result", "42", client.read_output(20))
