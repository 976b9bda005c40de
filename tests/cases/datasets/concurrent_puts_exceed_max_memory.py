# case: exclusive severity=2
"""Tasks that each put a value of 20 MB leave every node within --max-memory, or raise a limit
error. The control's values are small."""

from harness import IS_CONTROL, Cluster, check_condition

MAX_MEMORY_MIB = 256
cluster = Cluster("abc", max_memory=f"{MAX_MEMORY_MIB}M")
cluster.connect_client().run_setup(f"""
  (capture-error
   (parallel-map (lambda (index)
                   (dataset-put! (list 'paths index)
                                 (make-f64vector {100 if IS_CONTROL else 2500000} (inexact index))))
                 (iota 30)))""")
peak_mib = max(map(cluster.read_peak_mib, ("a0", "b0", "c0")))
check_condition(peak_mib <= MAX_MEMORY_MIB, f"a peak of at most {MAX_MEMORY_MIB} MiB", peak_mib)
