# An exit reason that is too large for the watcher's node is not a node failure, so
# a monitor of an unrelated, live process on that node does not fire.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_condition, check_equal

PRICE_COUNT = 1000 if IS_CONTROL else 10_000_000

client = Cluster("a", max_memory="128M").connect_client()
client.run_setup(f"""
  (define parent (self))
  (define unrelated (spawn 'a0 (lambda () (recv))))
  (monitor unrelated)
  ;; The type error has the vector as its irritant.
  (define worker (spawn (lambda () (recv) (car (make-f64vector {PRICE_COUNT} 1.5)))))
  (spawn 'a0 (lambda ()
               (monitor worker)
               (send worker 'start)
               (let ((reason (capture-error (recv (('down _ _ reason) reason)))))
                 (sleep 1)
                 (send parent (list 'reason (if (symbol? reason) reason 'error))))))""")
reason = client.evaluate_source("(recv (('reason reason) reason) (after 15 'timeout))")
check_equal("the report for the unrelated process", "none",
            client.evaluate_source("(recv (('down _ _ reason) reason) (after 1 'none))"))
check_condition(reason in ("error", "memory-limit"), "an error or memory-limit", reason)
