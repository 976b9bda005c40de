# The uncaught error of a client's process is reported on stderr. The client has printed a text of
# 6 MB in one call, and the reader of its stdout starts 2 s late. In the control, it starts at once.
# case: severity=1
import subprocess
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, check_equal

TEXT_SIZE = 6_000_000
error_path = TEMPORARY_DIRECTORY / "stderr.txt"
with error_path.open("w") as error_file:
    client = subprocess.Popen([ALATE, "eval", f"""
        (spawn (lambda () (sleep 0.5) (error "the child has failed")))
        (display (make-string {TEXT_SIZE} #\\a))
        (sleep 1)"""], stdout=subprocess.PIPE, stderr=error_file)
    time.sleep(0 if IS_CONTROL else 2)
    output, _ = client.communicate(timeout=30)
check_equal("the size of stdout", TEXT_SIZE, len(output.strip()))
error_text = error_path.read_text()
check_condition("the child has failed" in error_text, "the error on stderr", repr(error_text))
