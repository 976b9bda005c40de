# A program exits with status 0 while its other processes wait for a slow reader of stdout.
# case: severity=2
import subprocess
import time

from harness import ALATE, IS_CONTROL, check_equal, write_file

SOURCE = """
(define (print-lines) (write-string (make-string 1000 #\\x)) (print-lines))
(for-each (lambda (node) (spawn node print-lines)) (cons (current-node) (nodes)))
(sleep 1)"""

client = subprocess.Popen([ALATE, "run", "--nodes=1", write_file("main.scm", SOURCE)],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
time.sleep(0 if IS_CONTROL else 5)
errors = client.communicate()[1]
check_equal("the exit status and stderr", (0, ""), (client.returncode, errors))
