# A write to a port that has returned is applied once. If a flush fails on a full disk,
# then after space returns either a second flush or the close raises, or the file has every row.
# case: severity=1
import atexit
import subprocess
from pathlib import Path

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, run_alate

DISK_SIZE = 1 << 20
ROW_COUNT = 20

mount_point = TEMPORARY_DIRECTORY / "disk"
mount_point.mkdir()
mount_holder = subprocess.Popen(
    ["unshare", "--user", "--map-root-user", "--mount", "sh", "-ec",
     f'mount -t tmpfs -o size={DISK_SIZE} tmpfs "$0"; echo; exec cat', mount_point],
    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
atexit.register(mount_holder.kill)
assert mount_holder.stdout and mount_holder.stdout.readline()
directory = Path(f"/proc/{mount_holder.pid}/root{mount_point}")
(directory / "filler").write_bytes(bytes(0 if IS_CONTROL else DISK_SIZE))

result = run_alate("eval", f"""
(let ((port (open-output-file "{directory}/trades.txt")))
  (define (write-rows start)
    (for-each (lambda (row) (write row port) (newline port)) (iota {ROW_COUNT // 2} start)))
  (write-rows 0)
  (guard (raised ((file-error? raised)
                  (delete-file "{directory}/filler")
                  (flush-output-port port)))
    (flush-output-port port))
  (write-rows {ROW_COUNT // 2})
  (close-port port))""")
rows = (directory / "trades.txt").read_text().split()
is_reported = result.returncode == 1 and not IS_CONTROL
check_condition(is_reported or rows == list(map(str, range(ROW_COUNT))),
                f"{ROW_COUNT} rows, or an error", f"rows {rows}, exit status {result.returncode}")
