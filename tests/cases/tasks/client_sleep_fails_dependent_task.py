# The tasks of a client that sleeps for 8 s finish. That includes a task that awaits
# another task of the same client, and one that calls `command-line`.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

client = Cluster(has_namespaces=True).connect_client()
client.submit_source("""
(let* ((curve (async 'a0 (lambda () (sleep 6) 100)))
       (price (async 'b0 (lambda () (+ 1 (await curve)))))
       (arguments (async 'c0 (lambda () (sleep 6) (command-line)))))
  (list (capture-error (await price)) (capture-error (await arguments))))""")
time.sleep(1)
with pause_processes([] if IS_CONTROL else [client.process.pid]):
    time.sleep(8)
check_equal("the results of the tasks", '(101 ("alate"))', client.read_output())
