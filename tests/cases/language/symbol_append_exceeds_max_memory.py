# `symbol-append` raises a limit error for a result above the share, as `string-append`
# does, and the server stays near its --max-memory of 128 MiB.
# case: severity=2
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", max_memory="128M", has_namespaces=True)
append, convert = ("string-append", "values") if IS_CONTROL else ("symbol-append", "string->symbol")
print(cluster.connect_client().evaluate_source(f"""
  (capture-error
    (await (async (lambda ()
                    (pair? (apply {append}
                                  (make-list 1000 ({convert} (make-string 1000000 #\\a)))))))))"""))
status = Path(f"/proc/{cluster.get_node_pid('a0')}/status").read_text()
peak_mebibytes = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
check_condition(peak_mebibytes <= 256, "a peak resident size <= 256 MiB", f"{peak_mebibytes} MiB")
