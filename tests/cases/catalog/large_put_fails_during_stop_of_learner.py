# With two machines, large puts succeed throughout the drain and the stop of one, as in a rolling
# upgrade. The control puts small values.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define errors (box '()))
  (spawn (lambda ()
           (do ((index 0 (+ index 1))) (#f)
             (let ((result (capture-error
                            (dataset-put! index (iota {5 if IS_CONTROL else 5000} index)))))
               (when (captured-error? result) (set-box! errors (cons result (unbox errors)))))
             (sleep 0.02))))""")
for machine in "baba":
    cluster.drain_node(f"{machine}0")
    cluster.stop_machines(machine)
    time.sleep(4)
    cluster.start_machines(machine)
    time.sleep(1)
check_equal("count and first of the errors", "none", client.evaluate_source("""
  (if (null? (unbox errors)) 'none (list (length (unbox errors)) (last (unbox errors))))"""))
