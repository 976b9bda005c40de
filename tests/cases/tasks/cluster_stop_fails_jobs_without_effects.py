# Jobs without effects start again after `cluster stop` and `cluster start` on every machine, as in
# the upgrade from 0.2.0. The control kills the machines instead.
# case: timeout=120 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

JOB_COUNT = 8

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup(f"""
  (define (run-on-every-node)
    (for-each await (map (lambda (node) (async node (lambda () (sleep 8)))) (nodes))))
  (define (read-boxes-of-tasks)
    (let ((boxes (parallel-map (lambda (index) (sleep 0.1) (box index)) (iota 12))))
      (for-each (lambda (index) (for-each unbox boxes) (sleep 0.1)) (iota 80))))
  (for-each (lambda (index)
              (job-submit (list 'pinned index) run-on-every-node)
              (job-submit (list 'boxes index) read-boxes-of-tasks))
            (iota {JOB_COUNT}))
  (sleep 1)""")
if IS_CONTROL:
    cluster.kill_machines("abc")
else:
    for machine in "abc":
        cluster.stop_machines(machine)
        time.sleep(1)
cluster.start_machines("abc")
check_equal("jobs that failed", "()", cluster.connect_client().evaluate_source("""
  (filter (lambda (name) (captured-error? (capture-error (job-result name 40)))) (jobs))""", 80))
