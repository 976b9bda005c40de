# A task's console output appears once, also if the program that reads the client's standard
# output, such as a pager or a compressor, stops reading for 45 s. The client neither sleeps nor is
# cut off. A nonzero exit status is also accepted.
# case: timeout=90 severity=1
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_condition, write_file

LINE_COUNT = 10000
SOURCE = f"""
(await (async 'a0 (lambda ()
                    (do ((index 0 (+ index 1))) ((= index {LINE_COUNT}))
                      (write-string (string-append (make-string 999 #\\x) "\\n"))))))"""

cluster = Cluster("a", has_namespaces=True)
client = subprocess.Popen([*cluster._hosts["x"][1], ALATE, "run", "--connect",
                           cluster._get_addresses("a"), write_file("main.scm", SOURCE)],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
time.sleep(0 if IS_CONTROL else 45)
output, errors = client.communicate()
line_count = output.count("\n")
check_condition(line_count == LINE_COUNT or client.returncode != 0,
                f"{LINE_COUNT} lines, or a nonzero exit status",
                f"{line_count} lines, exit status {client.returncode}, stderr {errors!r}")
