# A daemon monitors its subscribers and discards each `down` message. It survives when
# 5,000 subscribers of another user fail with a type error whose irritant takes 56 KB, as it does
# when they send it that value.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="256M", has_namespaces=True)
bob = cluster.connect_client("bob")
bob.run_setup("""
  (define (run-service)
    (recv (('call from pid) (monitor pid) (reply from 'subscribed))
          (_ (sleep 0.001)))
    (run-service))
  (define service (spawn-daemon 'a0 run-service))
  (run-on-node 'a0 (lambda () (register! 'prices service)))
  (monitor service)""")
cluster.connect_client("alice", "y").run_setup(f"""
  (define service (whereis 'prices 'a0))
  (do ((index 0 (+ index 1))) ((= index 5000))
    (spawn 'a0 (lambda ()
                 (call service (self))
                 (let ((curve (make-f64vector 7000 1.0)))
                   {"(send service curve)" if IS_CONTROL else "(vector-ref curve 0)"}))))
  (sleep 2)""")
check_equal("the daemon's state", "running",
            bob.evaluate_source("(recv (('down _ _ reason) reason) (after 2 'running))"))
