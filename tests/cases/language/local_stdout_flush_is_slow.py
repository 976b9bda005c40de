# A flush of the client's stdout costs about as much as a flush of a file.
# case: severity=3
import time

from harness import IS_CONTROL, check_condition, run_alate


def measure_flushes(port: str) -> float:
    start_time = time.monotonic()
    run_alate("eval", f"""(let ((port {port}))
                            (do ((index 0 (+ index 1))) ((= index 100000))
                              (write index port) (newline port) (flush-output-port port)))""")
    return time.monotonic() - start_time


FILE_PORT = '(open-output-file "rows.txt")'
seconds = measure_flushes(FILE_PORT if IS_CONTROL else "(current-output-port)")
ratio = seconds / measure_flushes(FILE_PORT)
check_condition(ratio <= 5, "ratio <= 5", f"{ratio:.1f} ({seconds:.2f} s)")
