# While the disk of one of three machines is stalled, so that its fsync calls
# block, maps that use no dataset and no file keep their speed and do not reach a memory limit.
# It requires strace, which delays the calls.
# case: timeout=200 severity=2
import atexit
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition, check_equal

MAP_COUNT = 90
MAX_SECONDS = 2.5
MAX_SLOW_MAP_COUNT = 2

cluster = Cluster("abc", max_memory="256M", has_namespaces=True)
client = cluster.connect_client()
pids = cluster.get_pids("c")
pids += [int(child) for thread in Path(f"/proc/{pids[-1]}/task").iterdir()
         for child in (thread / "children").read_text().split()]
tracer = subprocess.Popen([
    "strace", "-qq", "-f", "-o/dev/null", "-etrace=fsync,fdatasync", *(f"-p{pid}" for pid in pids),
    *([] if IS_CONTROL else ["-einject=fsync,fdatasync:delay_enter=1000s"])])
atexit.register(tracer.kill)
time.sleep(1)
client.run_setup("(dataset-put! 'rates (iota 9000) '(a0 b0))")

durations = []
for index in range(MAP_COUNT):
    start_time = time.monotonic()
    # Only one vector of 16 MB is live at a time.
    check_equal(f"result of map {index}", f"{12 * index}.0", client.evaluate_source(f"""
        (capture-error (let ((prices (make-f64vector 2000000 {index}.0)))
                         (apply + (parallel-map (lambda (index) (f64vector-ref prices index))
                                                (iota 12)))))"""))
    durations.append(round(time.monotonic() - start_time, 1))
    check_condition(sum(seconds > MAX_SECONDS for seconds in durations) <= MAX_SLOW_MAP_COUNT,
                    f"at most {MAX_SLOW_MAP_COUNT} maps over {MAX_SECONDS} s", durations[-40:])
