# Ctrl-C ends a `write-csv`, and the next `write-csv` to that path gives a file with
# exactly its table. The interrupted call's port is flushed later, at its old offset, into the new
# file. In the control, the interrupted call has another path.
# case: severity=1
import signal
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_condition, check_equal

path = TEMPORARY_DIRECTORY / "pnl.csv"
first_path = TEMPORARY_DIRECTORY / "other.csv" if IS_CONTROL else path
client = Client([ALATE, "repl", "--threads=2"])
client.run_setup("(define column (make-vector 5000000 1.2345678901))"
                 "(define scenarios (make-table (map (lambda (name) (cons name column)) '(a b))))")
client.submit_source(f'(write-csv scenarios "{first_path}")')
deadline = time.monotonic() + 20
while time.monotonic() < deadline and not (first_path.exists() and first_path.stat().st_size):
    time.sleep(0.005)
client.process.send_signal(signal.SIGINT)
output = client.read_output()
check_condition("interrupted" in output, "the first call is interrupted", output)
client.run_setup(f"(write-csv (make-table '((pnl 1 2))) \"{path}\")")
assert client.process.stdin
client.process.stdin.close()
client.process.wait()
check_equal("the size of pnl.csv", len("pnl\n1\n2\n"), path.stat().st_size)
