# 2,000 processes call `group-members` at once for a group with 20,000 members on another
# node. That server stays near its --max-memory of 128 MiB.
# case: severity=2
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("ab", max_memory="128M", has_namespaces=True)
cluster.connect_client().run_setup(f"""
  (define parent (self))
  (define (repeat-call count thunk) (do ((index 0 (+ index 1))) ((= index count)) (thunk)))
  (repeat-call 20000 (lambda ()
                       (spawn 'a0 (lambda () (group-join! 'workers) (send parent 'joined) (recv)))))
  (repeat-call 20000 (lambda () (recv)))
  (define lookup-count {2 if IS_CONTROL else 2000})
  (repeat-call lookup-count (lambda () (spawn-monitor 'b0 (lambda () (group-members 'workers)))))
  (repeat-call lookup-count (lambda () (recv)))""", timeout=45)
status = Path(f"/proc/{cluster.get_node_pid('a0')}/status").read_text()
peak_mebibytes = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
check_condition(peak_mebibytes <= 256, "a peak resident size <= 256 MiB", f"{peak_mebibytes} MiB")
