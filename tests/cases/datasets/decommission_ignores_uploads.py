# `decommission` exits with 0 only once the machine's files have moved, including those
# that its slow disk is still writing. After the drain and the stop, every job result is readable.
# It requires strace, which delays the node's fsync calls.
# case: timeout=150 severity=1
import atexit
import subprocess
import time

from harness import IS_CONTROL, Cluster, check_equal

JOB_COUNT = 8

cluster = Cluster("a", max_memory="2G", has_namespaces=True)
client = cluster.connect_client()
tracer = subprocess.Popen([
    "strace", "-qq", "-f", "-o/dev/null", "-etrace=fsync,fdatasync",
    f"-p{cluster.get_node_pid('a0')}",
    *([] if IS_CONTROL else ["-einject=fsync,fdatasync:delay_enter=1000s"])])
atexit.register(tracer.kill)
time.sleep(1)
client.run_setup(f"""
  (for-each (lambda (index) (job-submit index (lambda () (make-bytevector 20000000 index))))
            (iota {JOB_COUNT}))
  (sleep 3)""")
cluster.start_machines("b")
result = cluster.run_command("decommission", "a", "--timeout", 15)
print(result.stdout.strip())
tracer.kill()
if result.returncode != 0:
    check_equal("exit status of decommission", 0,
                cluster.run_command("decommission", "a", "--timeout", 60).returncode)
cluster.drain_node("a0")
cluster.stop_machines("a")
client = cluster.connect_client()
print(client.evaluate_source("(map (lambda (name) (cdr (assq 'state (job-status name)))) (jobs))"))
check_equal("readable job results", str(JOB_COUNT), client.evaluate_source("""
  (count (lambda (name) (bytevector? (capture-error (job-result name 10)))) (jobs))"""))
