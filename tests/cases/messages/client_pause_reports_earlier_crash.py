# FAIL6, CLIENT9 (docs/guarantees.md): a pause under 2.5 s is not reported, and a plain `recv` is
# told only of a server that crashes during the client's sleep. Machine a crashes while the client
# is awake. 10 s later the client starts a worker on b0, and is paused for 2.2 s while it waits. Its
# `recv` must return the result. The control has no pause.
# case: severity=2 timeout=60
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(spawn 'a0 (lambda () (sleep 1000))) (sleep 1)")
cluster.kill_machines("a")
time.sleep(10)
client.submit_source("""
  (let ((parent (self)))
    (spawn 'b0 (lambda () (sleep 8) (send parent 'priced)))
    (capture-error (recv)))""")
time.sleep(1)
with pause_processes([] if IS_CONTROL else [client.process.pid]):
    time.sleep(2.2)
check_equal("the result of recv", "priced", client.read_output(timeout=20))
