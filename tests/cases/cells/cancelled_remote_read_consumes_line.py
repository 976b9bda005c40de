# A task that was cancelled while it waited in `read-line` consumes no input that arrives
# 1.5 s later, also if the port is a proxy. The control runs the task on the node of the port.
# case: severity=2
import subprocess
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, wait_until, write_file

program = write_file("program.scm", f"""
  (define task (async {"(current-node)" if IS_CONTROL else "'n1"} (lambda () (read-line))))
  (guard (raised ((timeout-error? raised) (task-cancel! task)))
    (await task 0.5))
  (close-port (open-output-file "{TEMPORARY_DIRECTORY}/cancelled"))
  (do () ((file-exists? "{TEMPORARY_DIRECTORY}/written")) (sleep 0.05))
  (write (let* ((first (read-line)) (second (read-line))) (list first second)))""")
client = subprocess.Popen([ALATE, "run", "--nodes=2", program], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True)
assert client.stdin
wait_until((TEMPORARY_DIRECTORY / "cancelled").exists, 10)
time.sleep(1.5)
client.stdin.write("one\ntwo\nthree\n")
client.stdin.flush()
time.sleep(0.5)
write_file("written", "")
check_equal("the first two lines", '("one" "two")', client.communicate(timeout=10)[0].strip())
