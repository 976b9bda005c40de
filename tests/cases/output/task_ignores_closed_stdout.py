# `alate run FILE | head` exits with 1 (CHANGELOG.md). If a task prints, its writes never raise, so
# the program and the task keep running. The control prints on the client.
# case: severity=2
import subprocess

from harness import ALATE, IS_CONTROL, check_equal, wait_until

body = '(let loop () (display "tick\\n") (sleep 0.01) (loop))'
source = body if IS_CONTROL else f"(await (async (lambda () {body})))"
client = subprocess.Popen([ALATE, "eval", "--nodes=1", source], stdout=subprocess.PIPE)
assert client.stdout
client.stdout.readline()
client.stdout.close()
wait_until(lambda: client.poll() is not None, 8)
exit_status = client.poll()
client.kill()
check_equal("exit status 8 s after the reader has closed the pipe", 1, exit_status)
