# CLIENT11 (docs/language.md): a job fails if a file that it has left open cannot be flushed, also
# if that file's node stops before the job ends. The control stops no node.
# case: severity=1 timeout=80
import time

from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (job-submit 'eod
    (lambda ()
      (let ((parent (self)) (node (car (delete (current-node) (nodes)))))
        (spawn node (lambda ()
                      (write 'prices (open-output-file "/dev/full"))
                      (send parent 'written)
                      (recv)))
        (recv)
        (display node)
        (let wait () (when (null? (datasets)) (sleep 0.1) (wait))))))""")
wait_until(lambda: client.evaluate_source("(job-log 'eod)") != '""', 30)
time.sleep(5)
if not IS_CONTROL:
    cluster.kill_machines(client.evaluate_source("(string->symbol (job-log 'eod))")[0])
wait_until(lambda: client.evaluate_source("(capture-error (dataset-put! 'end #t) #t)") == "#t", 30)
check_equal("the state", "failed", client.evaluate_source(
    "(begin (capture-error (job-result 'eod 30)) (cdr (assq 'state (job-status 'eod))))", 35))
