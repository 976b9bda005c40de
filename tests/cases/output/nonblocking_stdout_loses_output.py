# Results and task output are written in full, or the exit status is 1,
# also if standard output is a pipe with O_NONBLOCK (as Node.js leaves it) whose reader is 2 s late.
# case: severity=1
import os
import subprocess
import time

from harness import ALATE, IS_CONTROL, check_equal

WORD_COUNT = 30000


def count_missing_words(source: str, *options: str) -> int:
    """Returns the number of words that a REPL omits although it exits with status 0."""
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, IS_CONTROL)
    repl = subprocess.Popen([ALATE, "repl", *options], stdin=subprocess.PIPE,
                            stdout=write_descriptor)
    os.close(write_descriptor)
    assert repl.stdin
    repl.stdin.write(source.encode())
    repl.stdin.close()
    time.sleep(2)
    with open(read_descriptor) as output:
        word_count = len(output.read().split())
    return WORD_COUNT - word_count if repl.wait() == 0 else 0


check_equal("missing words with exit status 0", {"result": 0, "task output": 0}, {
    "result": count_missing_words(f"(iota {WORD_COUNT})"),
    "task output": count_missing_words(f"""
        (await (async (lambda ()
                        (do ((index 0 (+ index 1))) ((= index {WORD_COUNT}))
                          (display "price\\n")))))""", "--nodes=1")})
