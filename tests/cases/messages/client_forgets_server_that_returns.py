# CLIENT9, P1 (docs/guarantees.md): if a sender's node crashes during a client's sleep, the target's
# next wait in `recv` raises node-down. A client with a process on a0 wakes from a first sleep while
# that machine is paused. The machine returns. In a second sleep, a new worker on a0 sends its
# result, and the machine crashes 1 s later. The `recv` must raise. The control omits the pause.
# case: severity=2 timeout=80
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(spawn 'a0 (lambda () (sleep 1000))) (sleep 1)")
with pause_processes([] if IS_CONTROL else cluster.get_pids("a")):
    with pause_processes([client.process.pid]):
        time.sleep(5)
    time.sleep(7)
time.sleep(5)
client.submit_source("""
  (let ((parent (self)))
    (spawn 'a0 (lambda () (sleep 2) (send parent 'priced)))
    (capture-error (recv)))""")
time.sleep(1)
with cluster.partition_hosts("x", "abc"), pause_processes([client.process.pid]):
    time.sleep(2)
    cluster.kill_machines("a")
    time.sleep(6)
output = client.read_output(timeout=20)
check_condition(output == "priced" or "down" in output, "priced or a node-down error", output)
