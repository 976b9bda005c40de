# JOB14 (docs/jobs.md): a job without effects starts again if it stalls after a node with one of its
# processes has failed. A short-lived process of the job spawns a worker on a machine that has
# crashed 1 s earlier, and exits. The main process waits for the worker in `recv`. The job must end.
# In the control the worker has started before the crash.
# case: severity=2 timeout=70
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (job-submit 'eod
    (lambda ()
      (let ((server (car (delete (current-node) (nodes)))) (main (self)))
        (display server)
        (sleep {0 if IS_CONTROL else 2})
        (spawn (lambda () (spawn server (lambda () (sleep 3) (send main 'priced)))))
        (recv))))
  (sleep 1)""")
machine = client.evaluate_source("(string->symbol (job-log 'eod))")[0]
with cluster.partition_hosts(machine, "abcxy".replace(machine, "")):
    cluster.kill_machines(machine)
    check_equal("the job's result", "priced",
                client.evaluate_source("(capture-error (job-result 'eod 35))", timeout=45))
