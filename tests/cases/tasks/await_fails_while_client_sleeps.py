# A task that awaits another task of its client finishes after the client has slept
# for 6 s, also if it is pinned or has an effect.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

client = Cluster("a", node_count=2, has_namespaces=True).connect_client()
client.run_setup("""
  (define start-count (box 0))
  (define calibration (async 'a0 (lambda () (sleep 3) 41)))
  (define tasks (list (async 'a1 (lambda () (+ 1 (await calibration))))
                      (async (lambda () (box-add! start-count 1) (+ 1 (await calibration))))
                      (async (lambda () (+ 1 (await calibration))))))
  (sleep 0.5)""")
with pause_processes([] if IS_CONTROL else [client.process.pid]):
    time.sleep(6)
check_equal("the results of the (pinned, effectful, pure) task", "(42 42 42)",
            client.evaluate_source("(map (lambda (task) (capture-error (await task 20))) tasks)"))
