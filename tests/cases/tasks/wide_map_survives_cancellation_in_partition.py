# case: severity=2
"""A map that has raised must cancel all of its tasks on a server that was cut off."""

import time

from harness import IS_CONTROL, Cluster, check_equal

TASK_COUNT = 15000 if IS_CONTROL else 30000

cluster = Cluster("abc", max_memory="2G", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define started-count (box 0))
  (define late-count (box 0))
  (define end-time (+ (current-second) 22))
  (define (run-task index)
    (box-add! started-count 1)
    (sleep (- end-time (current-second)))
    (box-add! late-count 1))
  (define parent (self))
  (spawn 'a0 (lambda ()
               (send parent (capture-error (parallel-map run-task (iota {TASK_COUNT}))))))
  (do () ((= (unbox started-count) {TASK_COUNT})) (sleep 0.1))""")
with cluster.partition_hosts("c", "abx"):
    check_equal("whether the map raises", "#t", client.evaluate_source("(captured-error? (recv))"))
    time.sleep(9)
check_equal("whether the tasks still sleep", "#t",
            client.evaluate_source("(< (+ (current-second) 3) end-time)"))
check_equal("the count of effects after the cancellation", "0", client.evaluate_source(
    "(begin (sleep (- (+ end-time 2) (current-second))) (unbox late-count))"))
