# A process answers 3,000 calls from another node with 480 KB each. The replies wait for the
# network, as messages do, and its server stays near its --max-memory of 128 MiB.
# case: severity=2
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("ab", max_memory="128M", has_namespaces=True)
cluster.connect_client().run_setup(f"""
  (define (run-service)
    (recv (('call from pid)
           (let ((prices (make-f64vector 60000 (random-real))))
             {"(send pid prices) (reply from #t)" if IS_CONTROL else "(reply from prices)"})))
    (run-service))
  (define service (spawn 'a0 run-service))
  (do ((index 0 (+ index 1))) ((= index 3000))
    (spawn-monitor 'b0 (lambda () (call service (self)))))
  (do ((index 0 (+ index 1))) ((= index 3000)) (recv))""", timeout=45)
status = Path(f"/proc/{cluster.get_node_pid('a0')}/status").read_text()
peak_mebibytes = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
check_condition(peak_mebibytes <= 256, "a peak resident size <= 256 MiB", f"{peak_mebibytes} MiB")
