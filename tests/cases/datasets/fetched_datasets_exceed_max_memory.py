# case: exclusive severity=2
"""Tasks that each keep the result of a `dataset-ref` on a node that is no holder leave it within
--max-memory, or raise a limit error. The control's datasets are small."""

from harness import IS_CONTROL, Cluster, check_condition

MAX_MEMORY_MIB = 128
cluster = Cluster("a", node_count=2, max_memory=f"{MAX_MEMORY_MIB}M")
cluster.connect_client().run_setup(f"""
  (define names (map (lambda (index) (list 'paths index)) (iota 20)))
  (for-each (lambda (name)
              (dataset-put! name (make-f64vector {100 if IS_CONTROL else 1000000} (random-real))
                            '(a0)))
            names)
  (define (start-reader name)
    (async 'a1 (lambda () (let ((paths (dataset-ref name))) (sleep 2) (mean paths)))))
  (for-each (lambda (task) (capture-error (await task))) (map start-reader names))""", 50)
peak_mib = cluster.read_peak_mib("a1")
check_condition(peak_mib <= MAX_MEMORY_MIB, f"a peak of at most {MAX_MEMORY_MIB} MiB", peak_mib)
