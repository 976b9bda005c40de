# A `monitor` that raises no error delivers `down`. Another client has flooded two targets. The
# watcher gets a limit error for the first, and monitors the second at once. The control waits.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", max_memory="64M")
flooder, watcher = cluster.connect_client(), cluster.connect_client("eve")
owners = {name: cluster.connect_client(name) for name in ("primary", "backup")}
for name, owner in owners.items():
    owner.run_setup(f"""
      (define (serve-calls) (recv (('call from _) (reply from 'alive))) (serve-calls))
      (define server (spawn 'a0 (lambda () (register! '{name} (self)) (serve-calls))))
      (call server #t)""")
    watcher.run_setup(f"(define {name} (whereis '{name} 'a0))")
    flooder.run_setup(f"""
      (guard (raised ((limit-error? raised) #f))
        (do ((target (whereis '{name} 'a0)) (count 1 (+ count 1))) (#f)
          (monitor target)
          (when (= 0 (modulo count 500)) (sleep 0.002))))""")
    time.sleep(1)
watcher.run_setup(f"""
  (define (try-monitor target seconds)
    (guard (raised ((limit-error? raised) #f)) (let ((ref (monitor target))) (sleep seconds) ref)))
  (define ref
    (begin (try-monitor primary 1) (sleep {0.5 if IS_CONTROL else 0}) (try-monitor backup 3)))""")
owners["backup"].run_setup("(kill server)")
result = watcher.evaluate_source("""
  (if ref
      (recv (('down down-ref _ reason) (where (eqv? down-ref ref)) 'down) (after 6 'no-down))
      'refused)""")
check_condition(result in ("down", "refused"), "down, or a limit error for the monitor", result)
