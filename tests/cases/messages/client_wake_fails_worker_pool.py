# After a client sleeps, and its network returns within 30 s, its processes finish. Here
# the main process sends 100 numbers to its own worker, and the network returns 5 s after it wakes.
# case: severity=2
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.submit_source("""
(let* ((parent (self))
       (worker (spawn 'a0 (lambda ()
                            (let loop ((sum 0))
                              (recv ('end (send parent sum)) (number (loop (+ sum number)))))))))
  (capture-error
   (for-each (lambda (number) (send worker number) (sleep 0.04)) (iota 100))
   (send worker 'end)
   (recv)))""")
time.sleep(1.5)
if not IS_CONTROL:
    with contextlib.ExitStack() as network_outage:
        with pause_processes([client.process.pid]):
            network_outage.enter_context(cluster.partition_hosts("x", "abc"))
            time.sleep(8)
        time.sleep(5)
check_equal("the sum", "4950", client.read_output())
