# JOB14 (docs/jobs.md): a job starts again for a stall only after a node with one of its processes
# has failed. An `idempotent` job has a worker on another server, and collects two messages from
# outside. That server is paused for 6 s after the first, and returns with the worker alive. The
# second message comes 27 s later. The job must return both. The control has no pause.
# case: severity=2 timeout=80
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (define (send-to-job message) (send/ack (car (group-members 'collector 'reachable)) message))
  (job-submit 'eod
    (idempotent
      (lambda ()
        (let ((server (car (delete (current-node) (nodes)))))
          (display server)
          (spawn server (lambda () (recv)))
          (group-join! 'collector)
          (let* ((rates (recv)) (credit (recv))) (list rates credit))))))
  (sleep 2)
  (send-to-job 'rates)""")
server = client.evaluate_source("(string->symbol (job-log 'eod))")
with pause_processes([] if IS_CONTROL else [cluster.get_node_pid(server)]):
    time.sleep(6)
time.sleep(27)
client.run_setup("(send-to-job 'credit)")
check_equal("the result and the run count", "((rates credit) 1)", client.evaluate_source(
    "(list (capture-error (job-result 'eod 5)) (cdr (assq 'run-count (job-status 'eod))))"))
