# case: severity=2 timeout=150
"""A map that has raised must cancel all of its tasks on a server that was cut off."""

import time

from harness import IS_CONTROL, Cluster, check_equal

TASK_COUNT = 15000 if IS_CONTROL else 30000

cluster = Cluster("abc", max_memory="2G", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define started-count (box 0))
  (define (count-processes)
    (map (lambda (node) (cdr (assq 'process-count (node-stats node)))) '(a0 b0 c0)))
  (define initial-counts (count-processes))
  (define (count-new-processes)
    (map (lambda (count initial-count) (max 0 (- count initial-count)))
         (count-processes) initial-counts))
  (define (run-task index)
    (box-add! started-count 1)
    (recv))
  (define parent (self))
  (spawn 'a0 (lambda ()
               (send parent (capture-error (parallel-map run-task (iota {TASK_COUNT}))))))
  (do () ((= (unbox started-count) {TASK_COUNT})) (sleep 0.1))""", 60)
check_equal("whether c0 has tasks", "#t",
            client.evaluate_source("(positive? (last (count-new-processes)))"))
with cluster.partition_hosts("c", "abx"):
    check_equal("whether the map raises", "#t", client.evaluate_source("(captured-error? (recv))"))
    time.sleep(9)
check_equal("the number of survivors on each server", "(0 0 0)", client.evaluate_source("""
  (let poll ((poll-count 0))
    (let ((counts (capture-error (count-new-processes))))
      (if (or (equal? counts '(0 0 0)) (= poll-count 300))
          counts
          (begin (sleep 0.1) (poll (+ poll-count 1))))))""", 60))
