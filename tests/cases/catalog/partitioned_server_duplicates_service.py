# A restart never duplicates the drained processes of a `--load` program, also while the server
# that holds them is cut off. The program waits, and then adopts them. The control has no
# partition.
# case: timeout=90 severity=2
import contextlib
import subprocess
import time

from harness import IS_CONTROL, Cluster, check_equal, wait_until, write_file

program_path = write_file("service.scm", """
  (define (serve-calls) (recv (('call from _) (reply from (current-node)) (serve-calls))))
  (register! 'service (spawn serve-calls))""")
cluster = Cluster("bc", has_namespaces=True)
cluster.start_machines("a", options=[f"--load={program_path}"])
client = cluster.connect_client()
cluster.drain_node("a0")
holder = client.evaluate_source("(find (lambda (node) (whereis 'service node)) '(b0 c0))")[0]
with cluster.partition_hosts("y" if IS_CONTROL else holder, "abc".replace(holder, "")):
    with contextlib.suppress(subprocess.CalledProcessError):
        cluster.restart_node("a0")
    time.sleep(2)
    check_equal("the number of services", "1", client.evaluate_source(f"""
      (define (find-service node) (guard (_ (#t #f)) (call (whereis 'service node) 'ping)))
      (length (delete-duplicates (filter-map find-service '(a0 {holder}0))))"""))
SERVICE_NODE = "(capture-error (call (whereis 'service 'a0) 'ping))"
wait_until(lambda: client.evaluate_source(SERVICE_NODE) == f"{holder}0", 15)
check_equal("the node of the service of a0", f"{holder}0", client.evaluate_source(SERVICE_NODE))
