# MEM1, MEM7 (docs/memory.md), docs/operations.md: work that arrives too fast waits, and a node's
# peak is about 1.3 times --max-memory. A job has returned a vector of 24 MB, and each of the 64
# tasks of a later map calls `job-result` for it. Servers with --max-memory=256M then grow to
# several times that, with no error. In the control the tasks read the same value from a dataset.
# Cause (read in the code): each call reads and decodes its own copy of the result's file
# (src/cluster/jobs/job_client.cpp). The reads are not shared, not admitted and charged to nobody,
# and a task that waits for one takes no memory, so further tasks start.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_condition

MAX_MEMORY_MIB = 256
READER = "dataset-ref" if IS_CONTROL else "job-result"

cluster = Cluster("ab", max_memory=f"{MAX_MEMORY_MIB}M")
client = cluster.connect_client()
client.run_setup("""
  (job-submit 'scenarios (lambda () (make-f64vector 3000000 2.0)))
  (dataset-put! 'scenarios (job-result 'scenarios))""")
output = client.evaluate_source(f"""
  (guard (raised ((limit-error? raised) 'finished))
    (parallel-map (lambda (index)
                    (f64vector-ref ({READER} 'scenarios) index))
                  (iota 64))
    'finished)""", timeout=40)
check_condition(output == "finished", "results or a limit error", output)
peak_mib = max(cluster.read_peak_mib(node) for node in ("a0", "b0"))
check_condition(peak_mib < 2 * MAX_MEMORY_MIB, f"a peak of under {2 * MAX_MEMORY_MIB} MiB",
                f"{peak_mib} MiB")
