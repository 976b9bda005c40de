# An interrupt ends only the current evaluation. If that had linked to processes on servers, their
# exit signals arrive after the REPL has recovered, and each kills one of the forms that follow.
# The control uses `spawn`.
# case: severity=2
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal

SPAWN_PROCEDURE = "spawn" if IS_CONTROL else "spawn-link"
client = Cluster().connect_client()
for index in range(3):
    client.submit_source(f"""
(begin (for-each (lambda (node) ({SPAWN_PROCEDURE} node (lambda () (recv)))) (nodes)) (recv))
(begin (sleep 0.5) 'first)
(begin (sleep 0.5) 'second)
(begin (sleep 0.5) 'third)""")
    time.sleep(1)
    client.process.send_signal(signal.SIGINT)
    check_equal("the output", ["error: interrupted", "first", "second", "third"],
                client.read_output().splitlines())
