# CLIENT9, P1: if a sender's node crashes during a client's sleep, the target's next wait in `recv`
# should raise node-down. A task spawns a worker and returns. The worker sends its result to the
# sleeping client, and its machine crashes 1 s later, before it has noticed the sleep. The `recv`
# waits for ever, as it does for a daemon. In the control the client spawns the worker itself.
# case: severity=2 timeout=60
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

START = "(spawn 'a0 worker)" if IS_CONTROL else "(await (async 'a0 (lambda () (spawn worker))))"
cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.submit_source(f"""
  (let* ((parent (self)) (worker (lambda () (sleep 2) (send parent 'priced))))
    {START}
    (capture-error (recv)))""")
time.sleep(1)
with cluster.partition_hosts("x", "abc"), pause_processes([client.process.pid]):
    time.sleep(2)
    cluster.kill_machines("a")
    time.sleep(6)
output = client.read_output(timeout=20)
check_condition(output == "priced" or "down" in output, "priced or a node-down error", output)
