# case: severity=2
"""A task must finish after its client's sleep, also if its process on another server begins the
task's first outside effect during that sleep."""

import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
  (define total (run-on-node 'a0 (lambda () (box 0))))
  (define (record-price) (sleep 1.5) (box-add! total 1))
  (define (run-task)
    (run-on-node {"(current-node)" if IS_CONTROL else "(car (delete (current-node) (nodes)))"}
                 record-price))
  (define tasks (map (lambda (index) (async run-task)) (iota 60)))
  (sleep 0.3)""")
with pause_processes([client.process.pid]):
    time.sleep(8)
check_equal("(errors total)", "(() 60)", client.evaluate_source("""
  (let ((results (map (lambda (task) (capture-error (await task))) tasks)))
    (list (delete-duplicates (filter captured-error? results)) (unbox total)))"""))
