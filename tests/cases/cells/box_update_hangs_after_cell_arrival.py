# A drain moves a box to the node of a task whose box-update! is waiting for its first effect's
# claim. The update is applied once, and the node stays up.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("a", node_count=2)
client = cluster.connect_client()
client.run_setup("""
  (define total
    (call (spawn-daemon 'a0 (lambda () (recv (('call from _) (reply from (box 0)))))) 'box))
  (dataset-put! 'amount 1 '(a1))
  (define (add-amount amount) (sleep 0.4) (box-update! total (lambda (x) (+ (abs x) amount))))""")
client.submit_source("(capture-error (with-dataset 'amount add-amount))")
time.sleep(0.1)
# The pause is shorter than the failure timeout. It only lengthens the round trip of the claim.
with pause_processes([client.process.pid]):
    time.sleep(0.6)
    if not IS_CONTROL:
        cluster.run_command("drain", "a0", "--timeout=1")
result = (client.read_output(15), client.evaluate_source("(capture-error (unbox total))", 10))
print(*[line for line in cluster.read_logs().splitlines() if "signal" in line.lower()][:3],
      sep="\n")
check_equal("(task result, content)", ("1", "1"), result)
