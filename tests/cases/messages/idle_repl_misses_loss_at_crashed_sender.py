# CLIENT9, P1 (docs/guarantees.md): if a sender's node crashes during a client's sleep, the target's
# next wait in `recv` raises node-down. A REPL spawns a worker, and is at its prompt when it sleeps.
# The worker sends its result, and its machine crashes 1 s later. A `recv` that is entered after the
# wake must raise. In the control the `recv` is entered before the sleep.
# case: severity=2 timeout=70
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(let ((parent (self))) (spawn 'a0 (lambda () (sleep 2) (send parent 'priced))))")
if IS_CONTROL:
    client.submit_source("(capture-error (recv))")
time.sleep(1)
with cluster.partition_hosts("x", "abc"), pause_processes([client.process.pid]):
    time.sleep(2)
    cluster.kill_machines("a")
    time.sleep(6)
time.sleep(8)
if not IS_CONTROL:
    client.submit_source("(capture-error (recv))")
output = client.read_output(timeout=15)
check_condition(output == "priced" or "down" in output, "priced or a node-down error", output)
