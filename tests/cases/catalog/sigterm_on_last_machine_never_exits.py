# SIGTERM on each machine in turn stops the cluster, also if a job without effects returns after the
# quorum is gone. In the control the job is still running.
# case: timeout=150 severity=2
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup(
    f"(job-submit 'report (lambda () (sleep {1000 if IS_CONTROL else 10}) 42))")
for machine in "abc":
    node = f"{machine}0"
    if machine == "c":
        time.sleep(12)
    send_signal([cluster.get_node_pid(node)], signal.SIGTERM)
    check_equal(f"{node} has exited 60 s after SIGTERM", True,
                wait_until(lambda: node not in cluster._groups[machine].get_pids(), 60))
