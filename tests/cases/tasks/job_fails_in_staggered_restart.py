# When every machine restarts, a job without effects starts again and ends with its
# result, also if three of six machines start 10 s after the others. No file is lost.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

SHARD_COUNT = 150

cluster = Cluster("abcdef", has_namespaces=True)
cluster.connect_client().run_setup(f"""
(define shards (iota {SHARD_COUNT}))
(for-each (lambda (shard) (dataset-put! shard (make-vector 3000 1))) shards)
(job-submit 'risk
            (lambda ()
              (sleep 1)
              (apply + (parallel-map (lambda (shard) (vector-ref (dataset-ref shard) 0)) shards))))
""")
cluster.kill_machines("abcdef")
time.sleep(0.5)
cluster.start_machines("abc")
if not IS_CONTROL:
    time.sleep(10)
cluster.start_machines("def")
check_equal("result of the job", str(SHARD_COUNT),
            cluster.connect_client().evaluate_source("(capture-error (job-result 'risk))", 25))
