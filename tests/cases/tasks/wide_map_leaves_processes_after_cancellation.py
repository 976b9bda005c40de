# case: exclusive severity=2 timeout=180
"""The end of the caller of a wide map must kill every process that its tasks started."""

from harness import IS_CONTROL, Cluster, check_equal

TASK_COUNT = 15000 if IS_CONTROL else 100000

client = Cluster("abc", max_memory="3G").connect_client()
check_equal("the number of survivors", "0", client.evaluate_source(f"""
  (let ()
    (define (count-processes)
      (apply + (map (lambda (node) (cdr (assq 'process-count (node-stats node)))) (nodes))))
    (define initial-count (count-processes))
    (define started-count (box 0))
    (define (run-worker)
      (box-add! started-count 1)
      (recv))
    (define (run-task index)
      (await (async (lambda () (spawn run-worker))))
      (recv))
    (define caller (spawn (lambda () (parallel-map run-task (iota {TASK_COUNT})))))
    (do () ((= (unbox started-count) {TASK_COUNT})) (sleep 0.1))
    (kill caller)
    (do ((poll-count 0 (+ poll-count 1)))
        ((or (<= (count-processes) initial-count) (= poll-count 300))
         (max 0 (- (count-processes) initial-count)))
      (sleep 0.1)))""", 170))
