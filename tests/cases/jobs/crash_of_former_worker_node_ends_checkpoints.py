# JOB11 (docs/jobs.md): a job that waits in a map stores a checkpoint every 5 s, unless a silent
# server may have one of its processes. A job uses a short-lived worker, and stores a checkpoint,
# which proves that the worker has ended. Then the worker's machine crashes. The job uses a worker
# on another server, and must store checkpoints in its next map. The control has no crash.
# case: severity=2 timeout=70
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (get-field name) (cdr (assq name (job-status 'eod))))
  (job-submit 'eod
    (lambda ()
      (let ((servers (delete (current-node) (nodes))))
        (display (car servers))
        (run-on-node (car servers) current-node)
        (parallel-map (lambda (_) (sleep 16)) (iota 2))
        (run-on-node (cadr servers) current-node)
        (parallel-map sleep (iota 30 1 2)))))
  (sleep 8)
  (unless (get-field 'checkpoint-time) (error "the job has no first checkpoint"))""")
if not IS_CONTROL:
    cluster.kill_machines(client.evaluate_source("(string->symbol (job-log 'eod))")[0])
time.sleep(27)
check_equal("the checkpoint obstacle", "(#f)",
            client.evaluate_source("(list (get-field 'checkpoint-obstacle))"))
