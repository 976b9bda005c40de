# A drain moves a daemon and its shared box without the daemon noticing. Its box-update! procedure,
# which mutates one of the daemon's own vectors, must not raise during the move.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=3)
client = cluster.connect_client()
client.run_setup("""
  (define (run-ledger)
    (let ((total (box 0)) (prices (box (list->vector (iota 500000)))) (previous (vector 0)))
      (let loop ()
        (box-update! total (lambda (old) (vector-set! previous 0 old) (+ old 1)))
        (recv (('call from 'boxes) (reply from (list total prices)))
              (('call from 'status) (reply from 'running))
              (after 0.001 #f))
        (loop))))
  (define ledgers (map (lambda (index) (spawn-daemon 'a0 run-ledger)) (iota 3)))
  (define boxes (map (lambda (ledger) (call ledger 'boxes)) ledgers))""")
cluster.drain_node("a1" if IS_CONTROL else "a0")
time.sleep(1)
print(*[line for line in cluster.read_logs().splitlines() if "uncaught" in line][:1])
check_equal("running daemon count", "3", client.evaluate_source(
    "(count (lambda (ledger) (eq? 'running (capture-error (call ledger 'status)))) ledgers)"))
