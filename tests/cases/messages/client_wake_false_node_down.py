# After a client sleeps, its processes finish. The network and the servers stay up, so an
# operation on a server's cell that a process starts when the client wakes does not raise.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

CLIENT_COUNT = 12
cluster = Cluster(has_namespaces=True)
clients = [cluster.connect_client() for _ in range(CLIENT_COUNT)]
for client in clients:
    client.submit_source("""
(let ((rate (await (async 'a0 (lambda () (box 5))))))
  (sleep 3)
  (capture-error (unbox rate)))""")
time.sleep(1)
with pause_processes([] if IS_CONTROL else [client.process.pid for client in clients]):
    time.sleep(8)
errors = [output for client in clients if (output := client.read_output()) != "5"]
check_equal(f"the errors of {CLIENT_COUNT} clients", (0, []), (len(errors), errors[:1]))
