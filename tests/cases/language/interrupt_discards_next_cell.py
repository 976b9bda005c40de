# An interrupt ends only the current evaluation. The next notebook cell is
# evaluated, also if the interrupted cell had started linked processes.
# case: severity=2
import json
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, check_equal

SPAWN_PROCEDURE = "spawn" if IS_CONTROL else "spawn-link"
REQUEST_ID = "reply:"
server = subprocess.Popen([ALATE, "serve-notebook", "--nodes=2"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True)


def submit_cell(code: str) -> None:
    print(json.dumps({"id": REQUEST_ID, "name": "<cell>", "code": code}), file=server.stdin,
          flush=True)


def read_reply() -> object:
    assert server.stdout
    return json.loads(server.stdout.readline().partition(REQUEST_ID)[2])


with server:
    for index in range(5):
        submit_cell("(nodes)")
        read_reply()
        submit_cell(f"(for-each (lambda (node) ({SPAWN_PROCEDURE} node (lambda () (recv))))"
                    " (nodes)) (recv)")
        time.sleep(0.5)
        server.send_signal(signal.SIGINT)
        read_reply()
        time.sleep(1)
        submit_cell(f"(define rate {index}) rate")
        check_equal("the reply to the next cell", {"values": [str(index)]}, read_reply())
