# When a put of a value of under 2 KiB returns, it has two holders, although the memory of one
# of three nodes is full.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", max_memory="64M", has_namespaces=True)
if not IS_CONTROL:
    cluster.connect_client().run_setup("""
      (define (fill-node element-count dataset-count)
        (do ((index 0 (+ index 1))) ((= index dataset-count))
          (dataset-put! (list 'filler element-count index)
                        (make-f64vector element-count (inexact index))
                        '(c0))))
      (for-each fill-node '(500000 10000 200) '(16 50 50))""")
# A client avoids a node that has refused a put, so each put has its own client.
for index in range(20):
    result = cluster.run_command("eval", "--user=alice", f"""
      (dataset-put! {index} (make-f64vector 240 {index}.5))
      (define (read-first-element) (f64vector-ref (dataset-ref {index}) 0))
      (map (lambda (node) (await (async node read-first-element))) (dataset-nodes {index}))""")
    check_equal(f"the first element on each holder of dataset {index}", f"({index}.5 {index}.5)",
                result.stdout.strip())
