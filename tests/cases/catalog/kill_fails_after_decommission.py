# Once a lost machine is decommissioned and `alate top` omits it, `alate kill` exits with 0.
# In the control, the machine is stopped instead of lost.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("abcd")
time.sleep(2)
(cluster.stop_machines if IS_CONTROL else cluster.kill_machines)("d")
time.sleep(6)
result = cluster.run_command("decommission", "d", "--timeout", 40)
check_equal(f"exit status of decommission ({result.stdout})", 0, result.returncode)
time.sleep(20)
output = cluster.run_command("top").stdout
check_condition("d0" not in output, "top omits d0", output)
result = cluster.run_command("kill", "--user", "alice")
check_equal(f"exit status of kill ({result.stdout!r})", 0, result.returncode)
