# MIG2, MIG7, P5: a migration or drain changes nothing that a process computes. A row that a daemon
# took from a dataset is no longer `eq?` to that row of `dataset-ref` afterwards, so a filter by
# `eq?`, `memq` or an `eq?` table silently gives another answer. It also happens to a daemon that
# does not move, when its node becomes a holder.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (dataset-put! 'book (map list (iota 500 1)) '(a0 b0))
  (define (sum-without excluded)
    (apply + (map car (remove (lambda (row) (eq? row excluded)) (dataset-ref 'book)))))
  (define (serve-sums excluded)
    (recv (('call from _) (reply from (sum-without excluded)) (serve-sums excluded))))
  (define daemons
    (map (lambda (node) (spawn-daemon node (lambda () (serve-sums (last (dataset-ref 'book))))))
         '(a0 b0 c0)))
  (define (list-sums) (map (lambda (pid) (call pid 0)) daemons))""")
EXPECTED = "(124750 124750 124750)"
check_equal("the sums before the drain", EXPECTED, client.evaluate_source("(list-sums)"))
if not IS_CONTROL:
    cluster.drain_node("a0")
    wait_until(lambda: "c0" in client.evaluate_source("(dataset-nodes 'book)"), 10)
check_equal("the sums after the drain", EXPECTED, client.evaluate_source("(list-sums)"))
