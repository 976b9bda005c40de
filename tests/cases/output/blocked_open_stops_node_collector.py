# Garbage is freed, and other clients continue, after a client has exited
# while one of its processes waited on a server to open a named pipe that has no reader.
# case: severity=2
import os
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

path = TEMPORARY_DIRECTORY / "report"
if not IS_CONTROL:
    os.mkfifo(path)
cluster = Cluster("a", has_namespaces=True)
writer = cluster.connect_client("alice")
writer.run_setup(f"""(spawn 'a0 (lambda () (open-output-file "{path}"))) (sleep 1)""")
writer.process.communicate()
time.sleep(2)

# Only one vector of 16 MB is live at a time.
check_equal("result of 30 tasks", "ok", cluster.connect_client("bob").evaluate_source("""
(capture-error
 (do ((index 0 (+ index 1))) ((= index 30) 'ok)
   (let ((prices (make-f64vector 2000000 (inexact index))))
     (await (async 'a0 (lambda () (f64vector-ref prices 0)))))))"""))
