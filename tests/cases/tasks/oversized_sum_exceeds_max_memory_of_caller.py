# MEM9 (docs/memory.md, "Large values"): a task's result that does not fit in the receiver's share
# is refused with a limit error. A client with --max-memory=64M calls `parallel-sum`, and one task
# returns a vector of 160 MB. The client grows to over 500 MiB before it raises. In the control,
# `parallel-map` refuses the same result, and the client stays below 30 MiB.
# Cause (read in the code): a summand is plain bytes without a blob (encode_summand), so
# BlobAdmission never sees it. The caller buffers, copies and merges it outside any share, and
# only finish_sum checks the size.
# case: severity=2
from pathlib import Path

from harness import ALATE, IS_CONTROL, Client, Cluster, check_condition

MAX_MEMORY_MIB = 64

cluster = Cluster("a", max_memory="2G")
client = Client([ALATE, "repl", "--threads=2", f"--max-memory={MAX_MEMORY_MIB}M",
                 "--connect", cluster._get_addresses("a")])
output = client.evaluate_source(f"""
  (guard (raised ((limit-error? raised) 'refused))
    ({"parallel-map" if IS_CONTROL else "parallel-sum"}
     (lambda (index) (if (= index 1) (make-f64vector 20000000 1.0) 0))
     (iota 3)))""", timeout=45)
check_condition(output == "refused", "a limit error", output[:200])
status = Path(f"/proc/{client.process.pid}/status").read_text()
peak_mib = int(status.partition("VmHWM:")[2].split()[0]) // 1024
check_condition(peak_mib < 2 * MAX_MEMORY_MIB, f"a peak of under {2 * MAX_MEMORY_MIB} MiB",
                f"{peak_mib} MiB")
