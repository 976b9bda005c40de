# A job that runs maps of 1,000 tasks one after another needs no memory for the tasks
# that have finished, also if each awaits a captured task. The nodes stay within --max-memory.
# case: severity=2
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("a", node_count=2, max_memory="128M", has_namespaces=True)
check_equal("the result", "600", cluster.connect_client().evaluate_source(f"""
  (define (run-maps)
    (let ((calibration (async (lambda () 1))))
      (do ((index 0 (+ index 1))) ((= index 600) index)
        (parallel-sum (lambda (path) {"1" if IS_CONTROL else "(await calibration)"}) (iota 1000)))))
  (job-result (job-submit 'eod run-maps))""", 50))
for node in ("a0", "a1"):
    status = Path("/proc", str(cluster.get_node_pid(node)), "status").read_text()
    peak_mib = int(status.partition("VmHWM:")[2].split()[0]) // 1024
    check_condition(peak_mib < 1.3 * 128, f"a peak of under 166 MiB on {node}", f"{peak_mib} MiB")
