# A process with links to 20,000 processes on another node fails with a type error whose
# irritant takes 56 KB. Its server stays near its --max-memory of 128 MiB.
# case: severity=2
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("ab", max_memory="128M", has_namespaces=True)
cluster.connect_client().run_setup(f"""
  (spawn-monitor 'a0 (lambda ()
                       (do ((index 0 (+ index 1))) ((= index 20000))
                         (spawn-link 'b0 (lambda () (recv))))
                       (sleep 0.5)
                       (vector-ref (make-f64vector {7 if IS_CONTROL else 7000} 1.0) 0)))
  (recv)
  (sleep 2)""")
status = Path(f"/proc/{cluster.get_node_pid('a0')}/status").read_text()
peak_mebibytes = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
check_condition(peak_mebibytes <= 256, "a peak resident size <= 256 MiB", f"{peak_mebibytes} MiB")
