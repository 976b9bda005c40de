# Using a dataset raises node-down ("every holder is lost or unreachable") only if
# that is so. With no fault, a use that overlaps a `dataset-drop!` succeeds or reports the drop.
# The control repeats the put, and omits the drop.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define deadline (+ (current-second) 8))
  (define (count-node-down-errors use-dataset)
    (let loop ((error-count 0))
      (if (> (current-second) deadline)
          error-count
          (loop (guard (raised ((node-down-error? raised) (+ error-count 1))
                               ((dataset-error? raised) error-count))
                  (use-dataset 'prices)
                  error-count)))))
  (define (start-readers use-dataset)
    (map (lambda (node) (async node (lambda () (count-node-down-errors use-dataset)))) (nodes)))
  (define readers (map start-readers (list dataset-nodes dataset-ref)))
  (do () ((> (current-second) deadline))
    (dataset-put! 'prices (make-vector 1000 1))
    {"" if IS_CONTROL else "(dataset-drop! 'prices)"})""")
check_equal("the numbers of node-down errors from dataset-nodes and dataset-ref", "(0 0)",
            client.evaluate_source("(map (lambda (tasks) (apply + (map await tasks))) readers)"))
