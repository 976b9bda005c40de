# 60 clients whose tasks keep 4 MB messages in their own mailboxes until they get a limit error
# leave a server near its --max-memory of 128 MiB, as they do if they keep the values in a list.
# case: exclusive severity=2
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", max_memory="128M", has_namespaces=True)
clients = [cluster.connect_client(f"user{index}") for index in range(60)]
for client in clients:
    client.submit_source(f"""
      (define (keep-rows rows)
        (let ((row (make-vector 500000 (random-real))))
          (keep-rows {"(cons row rows)" if IS_CONTROL else "(send (self) row)"})))
      (define deadline (+ (current-second) 4))
      (do () ((> (current-second) deadline))
        (capture-error (await (async (lambda () (keep-rows '()))))))""")
for client in clients:
    client.read_output()
status = Path(f"/proc/{cluster.get_node_pid('a0')}/status").read_text()
peak_mebibytes = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
check_condition(peak_mebibytes <= 256, "a peak resident size <= 256 MiB", f"{peak_mebibytes} MiB")
