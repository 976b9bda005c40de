# MIG4, MIG10: a drain never moves a process to a node that has no memory for it. Eight daemons keep
# 60 MB of symbols, and a daemon of the same user keeps 75 MB at the destination. All survive. In
# the control the ids are bytevectors.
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
  (define (make-order-id book index)
    ({"string->utf8" if IS_CONTROL else "string->symbol"}
     (format "~a-~a-~a" (make-string 200 #\\a) book index)))
  (define daemons
    (cons (spawn-holder 'b0 (lambda () (make-bytevector 75000000 1)))
          (map (lambda (book)
                 (spawn-holder 'a0 (lambda () (map (lambda (index) (make-order-id book index))
                                                   (iota 30000)))))
               (iota 8))))
  (define (count-live-daemons)
    (count (lambda (pid) (eq? #t (capture-error (call pid 'ping)))) daemons))
  (sleep 3)""")
check_equal("live daemons before the drain", "9", client.evaluate_source("(count-live-daemons)"))
print(cluster.run_command("drain", "a0", "--timeout=8").stdout.strip())
client.run_setup("(sleep 5)")
check_equal("live daemons after the drain", "9", client.evaluate_source("(count-live-daemons)"))
