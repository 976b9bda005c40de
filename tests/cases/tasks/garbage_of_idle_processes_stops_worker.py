# Garbage is collected before a process is stopped. 300 workers answer one call each, in
# turn, with a temporary list of 4.8 MB. At most one list is live, in a share of 128 MB.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="256M", has_namespaces=True)
check_equal("the output", "finished", cluster.connect_client().evaluate_source(f"""
  (define (run-worker)
    (recv (('call from _)
           (let ((scenarios (iota 300000)))
             (sleep 0.001)
             (reply from (length scenarios)))))
    (run-worker))
  (define workers
    (list-tabulate {1 if IS_CONTROL else 300}
                   (lambda (_) (receive (pid _) (spawn-monitor 'a0 run-worker) pid))))
  (do ((index 0 (+ index 1)))
      ((= index 300) (recv (('down _ _ reason) reason) (after 0.5 'finished)))
    (capture-error (call (list-ref workers (modulo index (length workers))) 'run)))"""))
