# A process that waits to write to a named pipe, whose reader has paused, delays no
# other client. Another user's task, which keeps at most one 4 MB vector, finishes.
# case: severity=2
import os
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

path = TEMPORARY_DIRECTORY / "results"
if not IS_CONTROL:
    os.mkfifo(path)
    reader_descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)

cluster = Cluster("a", max_memory="256M", has_namespaces=True)
alice = cluster.connect_client("alice")
bob = cluster.connect_client("bob", "y")
alice.run_setup(f"""
  (spawn 'a0 (lambda () (call-with-output-file "{path}" (lambda (port) (write (iota 50000) port)))))
  (sleep 1)""")
alice.submit_source("(exit 0)")
time.sleep(1)
check_equal("the result of the other user's task", "finished", bob.evaluate_source("""
  (await (async (lambda ()
                  (do ((index 0 (+ index 1))) ((= index 100) 'finished)
                    (freeze (make-vector 500000 index))))))""", timeout=25))
