# The tasks of a client that sleeps finish, and no effect of a task that is not
# `idempotent` is applied twice. 6 tasks each add 1 to the client's box 200 times.
# case: severity=1
import time

from harness import ALATE, IS_CONTROL, Client, check_equal, pause_processes

CLIENT_COUNT = 4
clients = [Client([ALATE, "repl", "--nodes=3"]) for _ in range(CLIENT_COUNT)]
for client in clients:
    client.submit_source("""
(let ((total (box 0)))
  (parallel-map (lambda (task-index)
                  (do ((index 0 (+ index 1))) ((= index 200)) (box-add! total 1) (sleep 0.02)))
                (iota 6))
  (unbox total))""")
time.sleep(1.5)
with pause_processes([] if IS_CONTROL else [client.process.pid for client in clients]):
    time.sleep(6)
check_equal("the totals", ["1200"] * CLIENT_COUNT, [client.read_output() for client in clients])
