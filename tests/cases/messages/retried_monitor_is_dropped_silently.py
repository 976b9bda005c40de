# A `monitor` that raises no error delivers `down`. Another client has flooded the target, so the
# first `monitor` gets a limit error, and the watcher retries it at once. The control has no flood.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", max_memory="64M")
owner, flooder, watcher = (cluster.connect_client(user) for user in ("bob", "alice", "eve"))
owner.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive))) (serve-calls))
  (define server (spawn 'a0 (lambda () (register! 'server (self)) (serve-calls))))
  (call server #t)""")
for client in (flooder, watcher):
    client.run_setup("(define server (whereis 'server 'a0))")
if not IS_CONTROL:
    flooder.run_setup("""
      (guard (raised ((limit-error? raised) #f))
        (do ((count 1 (+ count 1))) (#f)
          (monitor server)
          (when (= 0 (modulo count 500)) (sleep 0.002))))""")
    time.sleep(2)
watcher.run_setup("""
  (define (try-monitor seconds)
    (guard (raised ((limit-error? raised) #f)) (let ((ref (monitor server))) (sleep seconds) ref)))
  (define ref (or (try-monitor 1) (try-monitor 3)))""")
owner.run_setup("(kill server)")
result = watcher.evaluate_source("""
  (if ref
      (recv (('down down-ref _ reason) (where (eqv? down-ref ref)) 'down) (after 6 'no-down))
      'refused)""")
check_condition(result in ("down", "refused"), "down, or a limit error for each monitor", result)
