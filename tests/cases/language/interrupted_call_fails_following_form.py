# Ctrl-C ends only the current evaluation, also if its linked workers wait in a `call` to another of
# its processes. The control's workers wait in `recv`.
# case: severity=3
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal

client = Cluster("ab").connect_client()
for _ in range(5):
    client.submit_source(f"""
(let ((coordinator (spawn (lambda () (sleep 1000)))))
  (for-each (lambda (node)
              (spawn-link node (lambda () {"(recv)" if IS_CONTROL else "(call coordinator 1)"})))
            '(a0 b0 a0 b0))
  (recv))""")
    client.submit_source("(begin (sleep 0.5) 'finished)")
    time.sleep(1)
    client.process.send_signal(signal.SIGINT)
    client.read_output()
    check_equal("the result of the following form", "finished", client.read_output())
