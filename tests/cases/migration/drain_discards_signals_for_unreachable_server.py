# `alate drain` does not exit with 0 while the node holds the only copy of a message or a kill for a
# server that is cut off.
# case: severity=1 timeout=90
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", 2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (collect-trades trades)
    (recv (('call from _) (reply from trades) (collect-trades trades))
          (trade (collect-trades (cons trade trades)))))
  (define ledger (spawn-daemon 'b0 (lambda () (collect-trades '()))))
  (define feed (spawn-daemon 'b0 (lambda () (collect-trades '()))))
  (define sender
    (spawn-daemon 'a1 (lambda () (call ledger 0) (recv) (send ledger 'trade) (kill feed))))
  (sleep 1)""")
with cluster.partition_hosts("b", "acx"):
    client.run_setup("(send sender 'start)")
    time.sleep(6)
    if not IS_CONTROL and cluster.run_command("drain", "a1", "--timeout=5").returncode == 0:
        cluster.kill_node("a1")
    time.sleep(10)
time.sleep(10)
check_equal("the trades, and whether the feed has exited", "((trade) #t)", client.evaluate_source(
    "(list (call ledger 0) (captured-error? (capture-error (call feed 0))))"))
