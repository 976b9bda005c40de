# The console output of a process appears after its client has slept for 7 s, also if
# the process migrated during the sleep. No node stops, and the output is far below 4 MiB.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

LINE_COUNT = 200

cluster = Cluster(machines="ab")
client = cluster.connect_client()
client.run_setup(f"""
  (define (print-lines start count)
    (for-each (lambda (index) (display (format "line ~a~%" index))) (iota count start)))
  (define worker
    (spawn 'a0 (lambda ()
                 (sleep 1)
                 (print-lines 0 {LINE_COUNT - 1})
                 {"" if IS_CONTROL else "(migrate! 'b0)"}
                 (print-lines {LINE_COUNT - 1} 1)
                 (recv (('call from _) (reply from 'done))))))
  (process-info worker)""")
with pause_processes([client.process.pid]):
    time.sleep(7)
time.sleep(5)
lines = client.evaluate_source("(call worker 'status)").splitlines()
check_equal("the worker's reply", "done", lines[-1])
check_equal("the number of lines that appeared", LINE_COUNT,
            sum(line.startswith("line ") for line in lines))
