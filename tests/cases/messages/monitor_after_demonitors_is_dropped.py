# A watcher that holds one monitor at a time gets `down`. It monitors a server for each of 300
# requests, and retries after a limit error, which another client's flood of that server causes.
# The server exits during the last request. The control has 200 requests.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

request_count = 200 if IS_CONTROL else 300
cluster = Cluster("a", max_memory="64M")
owner, flooder, watcher = (cluster.connect_client(user) for user in ("bob", "alice", "eve"))
owner.run_setup("""
  (define (serve-requests)
    (recv (('call from _) (reply from 'alive))
          (('ping sender) (send sender 'pong))
          (('stop _) (sleep 1) (kill (self))))
    (serve-requests))
  (define server (spawn 'a0 (lambda () (register! 'server (self)) (serve-requests))))
  (call server #t)""")
for client in (flooder, watcher):
    client.run_setup("(define server (whereis 'server 'a0))")
flooder.run_setup("""
  (guard (raised ((limit-error? raised) #f))
    (do ((count 1 (+ count 1))) (#f)
      (monitor server)
      (when (= 0 (modulo count 500)) (sleep 0.002))))""")
time.sleep(2)
watcher.run_setup("""
  (define (send-request kind)
    (let ((ref #f))
      (guard (raised ((limit-error? raised)
                      (when ref (demonitor ref))
                      (recv ('pong #t) (after 0.02 #f))
                      (send-request kind)))
        (set! ref (monitor server))
        (send server (list kind (self)))
        (let ((result (recv ('pong 'pong)
                            (('down down-ref _ _) (where (eqv? down-ref ref)) 'down)
                            (after 7 'no-down))))
          (demonitor ref)
          result))))""")
check_equal("the result of the last request", "down", watcher.evaluate_source(f"""
  (do ((count 0 (+ count 1))) ((= count {request_count}) (send-request 'stop))
    (send-request 'ping))"""))
