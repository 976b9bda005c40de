# A cell retains only what its content reaches. A small object that the procedure of a remote
# box-update! stores must not keep the rest of that procedure's captured data alive.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=2, max_memory="256M")
client = cluster.connect_client()
client.run_setup("""
  (define results (run-on-node 'a0 (lambda () (box '()))))
  (define (record-means count)
    (do ((index 0 (+ index 1))) ((= index count) (length (unbox results)))
      (let ((label (format "scenario-~a" index))
            (prices (make-f64vector 100000 (inexact index))))
        (box-update! results (lambda (old) (cons (cons label (mean prices)) old))))))""")
caller_node = "a0" if IS_CONTROL else "a1"
check_equal("result count", "600", client.evaluate_source(
    f"(capture-error (await (async '{caller_node} (lambda () (record-means 600)))))", 45))
