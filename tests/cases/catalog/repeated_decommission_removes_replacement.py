# `decommission` of a label with a lost and a running store times out with "run this command again".
# Doing so must not decommission the running replacement, of which no run has warned; there is no
# command that reverses it. In the control, the first run does not time out.
# case: timeout=120 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True, max_memory="2G")
# The replacement needs about 10 s to copy these files at 50 MB/s.
cluster.connect_client().run_setup(
    "(for-each (lambda (index) (dataset-put! index (make-bytevector 10000000 index))) (iota 50))",
    timeout=60)
cluster.kill_machines("c")
time.sleep(5)
cluster.start_machines("c", is_empty=True)
result = cluster.run_command("decommission", "c", "--timeout", 60 if IS_CONTROL else 1)
print(result.stdout)
if "The move continues; run this command again" in result.stdout and "label" not in result.stdout:
    time.sleep(25)
    print(cluster.run_command("decommission", "c", "--timeout", 30).stdout)
check_equal("voter count", 3, cluster._groups["a"].get_status()["catalog"]["voters"])
