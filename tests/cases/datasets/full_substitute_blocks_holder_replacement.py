# A failed holder is replaced if one other node is full and another one has room.
# case: timeout=70 severity=3
from harness import IS_CONTROL, Cluster, check_condition, check_equal, wait_until

DATASET_COUNT = 16
COUNT_SOURCE = "(map (lambda (name) (length (dataset-nodes name))) (datasets '(shard)))"

cluster = Cluster("abcd", max_memory="64M", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (do ((index 0 (+ index 1))) ((= index {DATASET_COUNT}))
    (dataset-put! (list 'shard index) (make-f64vector 50000 (+ index 0.5)) '(a0 b0)))""")
if not IS_CONTROL:
    client.run_setup("""
      (define (fill-node element-count dataset-count)
        (do ((index 0 (+ index 1))) ((= index dataset-count))
          (dataset-put! (list 'filler element-count index)
                        (make-f64vector element-count (inexact index))
                        '(c0))))
      (for-each fill-node '(500000 10000) '(16 50))""")
cluster.kill_machines("a")
client.run_setup("(do () ((not (memq 'a0 (nodes)))) (sleep 0.1))")
expected = f"({' '.join('2' * DATASET_COUNT)})"
check_condition(wait_until(lambda: client.evaluate_source(COUNT_SOURCE) == expected, 35),
                "two holders per dataset within 35 s", client.evaluate_source(COUNT_SOURCE))
# A holder need not have the value in memory, so each must show that it can load it.
check_equal("the shards that a holder cannot read", "()", client.evaluate_source("""
  (remove (lambda (name)
            (define (read-first-element) (f64vector-ref (dataset-ref name) 0))
            (every (lambda (node) (= (await (async node read-first-element)) (+ (cadr name) 0.5)))
                   (dataset-nodes name)))
          (datasets '(shard)))"""))
