# MIG7 (docs/migration.md): a drain moves each process for which another server has memory. Alice's
# share of a0 is full, so most of her 448 daemons of 100 KB on b0 are refused. Bob has 40 daemons of
# 200 KB on b0, started before and after hers, and none on a0. A drain of 20 s must move all of his.
# In the control Alice has no daemon on a0.
# case: severity=2 timeout=70
from harness import IS_CONTROL, Cluster, check_equal

DEFINITIONS = """
  (define (serve-node prices)
    (recv (('call from _) (reply from (current-node)) (vector-set! prices 0 1)))
    (serve-node prices))
  (define (start-daemons node count length)
    (list-tabulate count (lambda (_)
                           (let ((pid (spawn-daemon
                                        node (lambda () (serve-node (make-vector length 1.5))))))
                             (call pid 'node)
                             pid))))"""

cluster = Cluster("ab", max_memory="128M")
alice, bob = cluster.connect_client(), cluster.connect_client("bob")
bob.run_setup(DEFINITIONS + "(define pids (start-daemons 'b0 20 25000))")
alice.run_setup(DEFINITIONS + f"""
  (start-daemons 'a0 {0 if IS_CONTROL else 448} 12500)
  (start-daemons 'b0 448 12500)""")
bob.run_setup("(define pids (append pids (start-daemons 'b0 20 25000)))")
cluster.run_command("drain", "--timeout", 20, "b0")
check_equal("the number of Bob's daemons on a0", "40", bob.evaluate_source(
    "(length (filter (lambda (pid) (eq? (call pid 'node) 'a0)) pids))"))
