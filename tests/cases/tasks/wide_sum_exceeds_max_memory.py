# A parallel-sum of 1,000 results of 4 MB needs memory only for the running tasks and
# the results in transit, so the nodes stay near --max-memory. A limit error is allowed too.
# case: severity=2
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", node_count=2, max_memory="128M", has_namespaces=True)
output = cluster.connect_client().evaluate_source(f"""
  (define (simulate-losses index)
    ({"mean" if IS_CONTROL else "values"} (make-f64vector 500000 (/ 1.0 (+ index 1)))))
  (guard (raised ((limit-error? raised) 'finished))
    (parallel-sum simulate-losses (iota 1000))
    'finished)""", 50)
check_condition(output == "finished", "a sum or a limit error", output)
for node in ("a0", "a1"):
    status = Path("/proc", str(cluster.get_node_pid(node)), "status").read_text()
    peak_mib = int(status.partition("VmHWM:")[2].split()[0]) // 1024
    check_condition(peak_mib < 2 * 128, f"a peak of under 256 MiB on {node}", f"{peak_mib} MiB")
