# case: exclusive timeout=90 severity=2
"""MEM2: results of migrated tasks in transit to a node that is paused for 2 s must leave the
sending node near --max-memory. The control's results are small."""

import re
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

MAX_MEMORY_MIB = 256
cluster = Cluster("ab", max_memory=f"{MAX_MEMORY_MIB}M")
client = cluster.connect_client()
client.run_setup(f"""
  (define end-time (+ (current-second) 6))
  (define (run-task index)
    (migrate! 'b0)
    (sleep (max 0 (- (+ end-time (/ index 12000.0)) (current-second))))
    (make-f64vector {7 if IS_CONTROL else 7000} (random-real)))
  (define tasks (map (lambda (index) (async 'a0 (lambda () (run-task index)))) (iota 12000)))
  (sleep (max 0 (- end-time (current-second) 0.2)))""")
status_path = Path(f"/proc/{cluster.get_node_pid('b0')}/status")
with pause_processes([cluster.get_node_pid("a0")]):
    time.sleep(2)
peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status_path.read_text())[0]) // 1024
check_condition(peak_mib <= 1.5 * MAX_MEMORY_MIB, "a peak of at most 384 MiB on b0", peak_mib)
