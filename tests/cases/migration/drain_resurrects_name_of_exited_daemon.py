# During a drain, `whereis` does not return a daemon whose `down` message the caller has received.
# The case drains repeatedly, because that is a race.
# case: severity=3 timeout=120
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (define (count-stale-names name deadline)
    (do ((count 0 (let-values (((pid ref) (spawn-monitor
                                           (lambda () (register! name (self)) (recv)))))
                    (sleep 0.003)
                    (kill pid)
                    (recv (('down _ _ _) (if (whereis name) (+ count 1) count))))))
        ((> (current-second) deadline) count)))
  (define (start-daemon index)
    (let ((deadline (+ (current-second) 1)) (name (gensym)))
      (spawn-daemon 'a0 (lambda ()
                          (let ((count (count-stale-names name deadline)))
                            (recv (('call from _) (reply from count))))))))""")
for _ in range(20):
    client.run_setup("(define daemons (map start-daemon (iota 100)))")
    time.sleep(0.2)
    cluster.drain_node("b0" if IS_CONTROL else "a0")
    check_equal("the number of names of exited daemons", "0",
                client.evaluate_source("(apply + (map (lambda (pid) (call pid 0)) daemons))"))
    cluster.run_command("undrain", "a0", "b0")
