# Output for a sleeping client appears "also if the program ends at once", and the network may take
# 30 s to return. If the program ends before it has returned, the output is lost and the exit
# status is 0. In the control, the network is available when the client wakes.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.submit_source("""
(begin (spawn 'a0 (lambda () (sleep 2) (display "REPORT"))) (sleep 5) (exit))""")
time.sleep(0.7)
with cluster.partition_hosts("y" if IS_CONTROL else "x", "abc"):
    with pause_processes([client.process.pid]):
        time.sleep(8)
    time.sleep(6)
output = client.process.communicate(timeout=30)[0].decode()
check_condition("REPORT" in output or client.process.returncode == 1,
                "REPORT, or the exit status 1", (output, client.process.returncode))
