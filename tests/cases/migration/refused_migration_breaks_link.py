# A migration that the destination refuses for lack of memory leaves the process and
# its links intact. No node fails, so no link reports node-down.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="1G", has_namespaces=True)
cluster._max_memory = "1G" if IS_CONTROL else "64M"
cluster.start_machines("b")
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls prices)
    (recv (('call from _) (reply from (vector-length prices)) (serve-calls prices))))
  (define server (spawn 'a0 (lambda () (serve-calls (make-vector 8000000 0)))))
  (define link-owner (spawn (lambda () (link server) (serve-calls #()))))
  (monitor server)
  (call server 'length)""")
print(client.evaluate_source("(capture-error (migrate! server 'b0))"))
time.sleep(5)
check_equal("(report length)", "(no-report 8000000)", client.evaluate_source(
    "(list (recv (('down _ _ reason) reason) (after 0 'no-report))"
    "      (capture-error (call server 'length)))"))
