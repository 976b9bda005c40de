# In the documented rolling upgrade, `alate drain` of the next machine exits with 0
# if nothing needs it. The log port of a job that has ended is not a reason to exit with 1, least of
# all long before the timeout. The control waits 8 s between the machines.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
cluster.run_command("drain", "a0", "c0")  # The job starts on b0.
client.run_setup("(job-submit 'report (lambda () (sleep 1) (await (async 'a0 (lambda () 42)))))")
cluster.run_command("undrain", "a0", "c0")
client.run_setup("(job-result 'report)")

cluster.drain_node("a0")
cluster.stop_machines("a")
cluster.start_machines("a")
if IS_CONTROL:
    time.sleep(8)
result = cluster.run_command("drain", "b0", "--timeout=30")
check_condition(result.returncode == 0, "b0 is drained", result.stdout)
