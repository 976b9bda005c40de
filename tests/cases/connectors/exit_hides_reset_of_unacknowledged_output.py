# SOCK3: a client writes 200 KB, which the kernel buffers, and the peer resets the connection after
# 100 bytes. The exit says so, with the status 1. The control writes 20 MB.
# case: severity=1 timeout=30
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_condition, run_alate

SIZE = 20000000 if IS_CONTROL else 200000
listener = socket.create_server(("127.0.0.1", 0))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
listener.settimeout(20)


def reset_connection() -> None:
    with listener.accept()[0] as connection:
        connection.recv(100)
        time.sleep(2)


ThreadPoolExecutor().submit(reset_connection)
result = run_alate("eval", f"""
  (let-values (((input output) (tcp-connect "127.0.0.1" {listener.getsockname()[1]})))
    (write-string (make-string {SIZE} #\\a) output))""")
check_condition(result.returncode == 1 and "cannot write" in result.stdout,
                "status 1 and a report of the lost output",
                f"status {result.returncode}, output {result.stdout!r}")
