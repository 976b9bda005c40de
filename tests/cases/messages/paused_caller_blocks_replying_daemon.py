# A client with outstanding calls to a shared daemon is suspended. The daemon must keep answering
# another user's calls.
# case: severity=2
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("ab")
bob = cluster.connect_client("bob", host="y")
bob.run_setup("""
  (define service
    (spawn-daemon 'a0 (lambda ()
      (register! 'prices (self))
      (let loop ()
        (recv (('call from 'delay) (sleep 1) (reply from #t))
              (('call from size) (reply from (make-bytevector size 1))))
        (loop)))))
  (sleep 0.2)
  (define (measure-call)
    (let ((start (current-second))) (call service 1 20) (- (current-second) start)))""")
alice = cluster.connect_client("alice")
alice.run_setup("""
  (define service (whereis 'prices 'a0))
  (spawn (lambda () (call service 'delay)))
  (sleep 0.1)
  (do ((index 0 (+ index 1))) ((= index 500))
    (spawn (lambda () (capture-error (call service 30000)))))
  (sleep 0.2)""")
with contextlib.nullcontext() if IS_CONTROL else pause_processes([alice.process.pid]):
    time.sleep(1)
    output = bob.evaluate_source("(measure-call)")
print(output)
check_condition(float(output) < 1, "a reply within 1 s", f"{output} s")
