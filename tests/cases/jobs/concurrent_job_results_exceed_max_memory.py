# MEM1, JOB9 (docs/memory.md, docs/operations.md): a node's peak is about 1.3 times --max-memory.
# One user submits 64 jobs, each of which returns 20 MB. Servers with --max-memory=256M grow to over
# twice that. A job may fail with a limit error. In the control each job returns only the length.
# Cause (read in the code): JobRun::finish_job (src/cluster/jobs/job_run_outcome.cpp) keeps the
# result and its stored encoding until the disks have it. They are charged only after a write has
# failed, so further jobs start and finish meanwhile.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_condition

MAX_MEMORY_MIB = 256

cluster = Cluster("ab", max_memory=f"{MAX_MEMORY_MIB}M")
cluster.connect_client().run_setup(f"""
  (define (simulate-paths index)
    ({"bytevector-length" if IS_CONTROL else "values"} (make-bytevector 20000000 index)))
  (for-each (lambda (index) (capture-error (job-submit index (lambda () (simulate-paths index)))))
            (iota 64))
  (for-each (lambda (index)
              (let poll ()
                (when (equal? (capture-error (assq 'state (job-status index))) '(state . running))
                  (sleep 0.1)
                  (poll))))
            (iota 64))""", timeout=45)
peak_mib = max(cluster.read_peak_mib(node) for node in ("a0", "b0"))
check_condition(peak_mib < 2 * MAX_MEMORY_MIB, f"a peak of under {2 * MAX_MEMORY_MIB} MiB",
                f"{peak_mib} MiB")
