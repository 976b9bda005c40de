# A client's processes are killed at Ctrl-C, also if its program has ended and it waits for the
# reader of its stdout, as in `alate run FILE | less`. The control sends SIGTERM.
# case: severity=3
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_equal, wait_until, write_file

cluster = Cluster("a")
observer = cluster.connect_client(user="bob")
program_path = write_file("report.scm", """
(spawn 'a0 (lambda () (register! 'worker (self)) (recv)))
(display (make-string 100000 #\\x))
(sleep 0.5)""")
client = subprocess.Popen([ALATE, "run", "--connect", cluster._get_addresses("a"), program_path],
                          stdout=subprocess.PIPE)


def has_worker() -> bool:
    return observer.evaluate_source("(pid? (whereis 'worker 'a0))") == "#t"


try:
    check_equal("the worker has started", True, wait_until(has_worker, 30))
    time.sleep(2)
    client.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGINT)
    check_equal("the worker has ended within 10 s", True, wait_until(lambda: not has_worker(), 10))
finally:
    client.kill()
