# Console output for a sleeping client appears afterwards, or is counted as dropped. A process
# prints on c0 and then on b0 while the client sleeps, and c0 is paused when the client wakes.
# b0 stops waiting for c0, and the client then discards the lines from c0 as repetitions.
# In the control, c0 is not paused.
# case: severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (spawn 'c0 (lambda ()
               (sleep 1)
               (display "first\\n")
               (sleep 1)
               (display "second\\n")
               (migrate! 'b0)
               (display "third\\n")))
  (sleep 0.2)""")
with contextlib.ExitStack() as server_pause:
    with pause_processes([client.process.pid]):
        time.sleep(8)
        server_pause.enter_context(
            pause_processes([] if IS_CONTROL else [cluster.get_node_pid("c0")]))
        time.sleep(5)
    time.sleep(3)
output = client.evaluate_source("(begin (sleep 6) 'done)")
check_equal("the sorted lines", ["done", "first", "second", "third"], sorted(output.split("\n")))
