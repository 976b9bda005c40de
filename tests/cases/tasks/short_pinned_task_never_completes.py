# TASK1 (docs/tasks.md): `await` returns the result of a task. No fault occurs. A process on a
# server starts batches of 100 trivial tasks on that server, and awaits them. Each must complete.
# It is a race, which a loaded machine hits about once in 50,000 tasks, so the case runs for 30 s.
# In the control each batch has one task.
# case: severity=2 timeout=70
from harness import IS_CONTROL, Cluster, check_equal

BATCH_SIZE = 1 if IS_CONTROL else 100
cluster = Cluster("a")
client = cluster.connect_client()
client.run_setup(f"""
  (define (run-batches)
    (do ((deadline (+ (current-second) 30))) ((> (current-second) deadline) 'complete)
      (for-each (lambda (task) (await task 10))
                (list-tabulate {BATCH_SIZE} (lambda (_) (async 'a0 (lambda () 1)))))))""")
check_equal("the outcome", "complete", client.evaluate_source(
    "(run-on-node 'a0 (lambda () (capture-error (run-batches))))", timeout=50))
