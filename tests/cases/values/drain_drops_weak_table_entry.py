# A sent weak table keeps the entry of a reachable box after a drain has moved
# that box to another node and the table's node has been undrained.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-account)
    (let ((limits (make-weak-table)) (account (box 0)))
      (weak-table-set! limits account 5000)
      (recv (('call from _) (reply from (cons limits account))))))
  (define state (call (spawn-daemon 'a0 serve-account) 'get))""")
if not IS_CONTROL:
    cluster.run_command("drain", "a0", "--timeout", 2)
    cluster.run_command("undrain", "a0")
client.run_setup("""
  (define holder
    (let ((state state))
      (spawn 'a1 (lambda ()
                   (recv (('call from _)
                          (reply from (weak-table-ref (car state) (cdr state) 'missing))))))))""")
client.run_setup("(define state #f)")
for _ in range(6):
    client.run_setup("(collect-garbage) (run-on-node 'a0 collect-garbage)")
    time.sleep(1)
check_equal("the value of the entry", "5000", client.evaluate_source("(call holder 'read)"))
