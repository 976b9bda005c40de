# case: timeout=420 severity=3
"""The tasks of a map end once their caller's machine has been unreachable for 5 minutes, also if
they have migrated. The control's tasks do not migrate."""

import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (run-task index)
    (let ((end-time (+ (current-second) 0.1))) (do () ((> (current-second) end-time))))
    (case {'#f' if IS_CONTROL else '(current-node)'}
      ((b0) (migrate! (self) 'c0)) ((c0) (migrate! (self) 'b0)))
    (group-join! 'workers)
    (sleep 10000))
  (spawn-daemon 'a0 (lambda ()
                      (parallel-map run-task (iota 60))))
  (do () ((= 60 (length (group-members 'workers)))) (sleep 0.1))
  (define workers (remove (lambda (pid) (eq? (node-of pid) 'a0)) (group-members 'workers)))
  (define (count-workers)
    (count (lambda (pid) (not (captured-error? (capture-error (process-info pid))))) workers))""")
initial_count = client.evaluate_source("(count-workers)")
check_condition(int(initial_count) > 0, "tasks on b0 and c0", initial_count)
with cluster.partition_hosts("a", "bcx"):
    time.sleep(330)
    check_equal(f"the survivors of {initial_count} tasks", "0",
                client.evaluate_source("(count-workers)"))
