# Console output for a sleeping client appears afterwards. A worker prints a report and
# then sends `done`, on which the program ends: the report must appear before the client exits.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

LINE_COUNT = 200
client = Cluster(has_namespaces=True).connect_client()
client.submit_source(f"""
(let ((parent (self)))
  (spawn 'a0 (lambda ()
               (sleep 6)
               (for-each (lambda (index) (display (format "row ~a~%" index))) (iota {LINE_COUNT}))
               (send parent 'done)))
  (recv))""")
time.sleep(1)
with pause_processes([] if IS_CONTROL else [client.process.pid]):
    time.sleep(8)
output = client.process.communicate(timeout=30)[0].decode()
check_equal("the exit status and the line count", (0, LINE_COUNT),
            (client.process.returncode, output.count("row ")))
