# If a job or task is cancelled while a machine is cut off for 6 s, its tasks and
# processes on that machine end once the machine is reachable again.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster("ac", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (make-worker group) (lambda () (group-join! group) (sleep 600)))
  (define groups '(job-task job-process client-task))
  (define (list-live-groups) (filter (lambda (group) (pair? (group-members group))) groups))
  (job-submit 'feed (lambda ()
                      (do () ((memq 'b0 (nodes))) (sleep 0.05))
                      (spawn 'b0 (make-worker 'job-process))
                      (await (async 'b0 (make-worker 'job-task)))))""")
cluster.start_machines("b")
client.run_setup("""
  (do () ((memq 'b0 (nodes))) (sleep 0.05))
  (define task (async 'b0 (make-worker 'client-task)))
  (do () ((equal? (list-live-groups) groups)) (sleep 0.05))""")
with cluster.partition_hosts("acx", "" if IS_CONTROL else "b"):
    client.run_setup("(task-cancel! task) (job-cancel! 'feed)")
    time.sleep(6)
time.sleep(5)
client.run_setup("(await (async 'b0 list))")
wait_until(lambda: client.evaluate_source("(list-live-groups)") == "()", 10)
check_equal("the work that still runs 15 s after the partition", "()",
            client.evaluate_source("(list-live-groups)"))
