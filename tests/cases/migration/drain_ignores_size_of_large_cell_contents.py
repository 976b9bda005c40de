# MIG9, MIG10: a drain moves no cell to a node that has no memory for it. A daemon keeps eight
# curves of 9.6 MB in shared boxes, and a daemon of the same user keeps 75 MB at the destination.
# Both survive. In the control the boxes are not shared.
# case: severity=1 timeout=90
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", max_memory="256M")
client = cluster.connect_client()
client.run_setup(f"""
  (define (spawn-holder node make-state)
    (spawn-daemon node (lambda ()
                         (let ((state (make-state)))
                           (let serve-calls ()
                             (recv (('call from _) (reply from (not (null? state)))))
                             (serve-calls))))))
  (define (make-curves)
    (let ((curves (map box (iota 8))))
      (unless {"#t" if IS_CONTROL else "#f"} (spawn (lambda () (recv) curves)))
      (for-each (lambda (curve) (set-box! curve (make-f64vector 1200000 (random-real)))) curves)
      curves))
  (define daemons (list (spawn-holder 'b0 (lambda () (make-bytevector 75000000 1)))
                        (spawn-holder 'a0 make-curves)))
  (define (ping-daemons) (count (lambda (pid) (eq? #t (capture-error (call pid 'ping)))) daemons))
  (define (count-live-daemons)
    (for-each (lambda (_) (ping-daemons) (run-on-node 'b0 collect-garbage) (sleep 2)) (iota 3))
    (ping-daemons))""")
check_equal("live daemons before the drain", "2", client.evaluate_source("(count-live-daemons)"))
print(cluster.run_command("drain", "a0", "--timeout=8").stdout.strip())
check_equal("live daemons after the drain", "2", client.evaluate_source("(count-live-daemons)"))
