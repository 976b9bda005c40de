# A task whose captured vector fits in the share, but must wait for the server to
# free the vectors of earlier tasks, runs or raises a limit error. No node is reported down.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", max_memory="2G" if IS_CONTROL else "256M", has_namespaces=True)
client = cluster.connect_client()
output = client.evaluate_source("""
  (define (run-task index)
    (let ((prices (make-f64vector 2000000 (inexact index))))
      (guard (raised ((limit-error? raised) #f))
        (await (async 'a0 (lambda () (mean prices)))))))
  (let ()
    (spawn-monitor 'a0 (lambda () (recv)))
    (let loop ((index 0))
      (run-task index)
      (recv (('down _ _ reason) (list 'idle-process-is-down reason 'after-task index))
            (after 0 (if (= index 60) 'no-report (loop (+ index 1)))))))""", timeout=45)
check_equal("the output", "no-report", output)
