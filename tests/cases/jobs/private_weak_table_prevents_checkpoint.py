# JOB11 (docs/jobs.md, "Checkpoints"): a job that waits in a map stores a checkpoint every 5 s,
# unless it has a listed obstacle. This job only keeps a private weak table, which it never sends.
# It takes no checkpoint, and reports "it reaches a pid whose home is its node" although the program
# has no pid. So each drain or failure restarts it from the beginning. The control has a hash table.
# Cause (read in the code): a weak table stores the pid of its creator, and reaches_local_pid in
# src/node/components/job_checkpoint_file.cpp scans every slot.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_condition, wait_until

client = Cluster("a").connect_client()
client.run_setup(f"""
  (job-submit 'pricing
              (lambda ()
                (let ((cache ({"make-hash-table" if IS_CONTROL else "make-weak-table"})))
                  (parallel-map (lambda (index) (sleep (* 30 index))) (iota 3))
                  cache)))
  (define (get-status-field name) (cdr (assq name (job-status 'pricing))))""")
has_checkpoint = wait_until(
    lambda: client.evaluate_source("(get-status-field 'checkpoint-time)") != "#f", timeout=15)
check_condition(has_checkpoint, "a checkpoint within 15 s",
                client.evaluate_source("(get-status-field 'checkpoint-obstacle)"))
