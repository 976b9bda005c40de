# `flush-output-port` passes buffered output to the operating system. In a task it returns while
# the client still holds the output, so SIGTERM loses it. The control flushes on the client.
# case: severity=1
import subprocess
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, wait_until

BYTE_COUNT = 150_000
marker_path = TEMPORARY_DIRECTORY / "flushed"
body = f"""(begin (display (make-string {BYTE_COUNT} #\\a))
                  (flush-output-port)
                  (call-with-output-file "{marker_path}" values))"""
source = body if IS_CONTROL else f"(await (async (lambda () {body})))"
client = subprocess.Popen([ALATE, "eval", "--nodes=1", source + "(sleep 30)"],
                          stdout=subprocess.PIPE)
has_flushed = wait_until(marker_path.exists, 4)
client.terminate()
time.sleep(1)
output = client.communicate()[0]
check_condition(not has_flushed or len(output) == BYTE_COUNT,
                f"{BYTE_COUNT} bytes after flush-output-port has returned", len(output))
