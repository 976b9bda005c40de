# A job without effects that is cut off from its datasets starts again or waits. It does not
# end as `failed`.
# case: severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal

MACHINES = "abcde"

cluster = Cluster(MACHINES, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define shards (map (lambda (index) (list 'shard index)) (iota 10)))
  (for-each (lambda (name) (dataset-put! name (make-vector 5000 (cadr name)))) shards)
  (job-submit 'total
              (lambda () (sleep 1) (dataset-sum (lambda (shard) (vector-ref shard 0)) shards)))""")
with contextlib.ExitStack() as partitions:
    for index in range(0 if IS_CONTROL else len(MACHINES) - 1):
        partitions.enter_context(cluster.partition_hosts(MACHINES[index], MACHINES[index + 1:]))
    time.sleep(12)
client.run_setup("""
  (define (wait-for-state)
    (let ((status (capture-error (job-status 'total))))
      (if (or (captured-error? status) (eq? (cdr (assq 'state status)) 'running))
          (begin (sleep 0.5) (wait-for-state))
          (cdr (assq 'state status)))))""")
check_equal("(state result)", "(done 45)", client.evaluate_source(
    "(let ((state (wait-for-state))) (list state (capture-error (job-result 'total))))"))
