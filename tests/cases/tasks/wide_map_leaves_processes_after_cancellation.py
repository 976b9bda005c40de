# case: exclusive severity=2
"""The end of the caller of a wide map must kill every process that its tasks started."""

from harness import IS_CONTROL, Cluster, check_equal

TASK_COUNT = 15000 if IS_CONTROL else 100000

client = Cluster("abc", max_memory="3G").connect_client()
client.run_setup(f"""
  (define started-count (box 0))
  (define late-count (box 0))
  (define end-time (+ (current-second) 15))
  (define (run-worker)
    (box-add! started-count 1)
    (sleep (- end-time (current-second)))
    (box-add! late-count 1))
  (define (run-task index)
    (await (async (lambda () (spawn run-worker))))
    (sleep 100))
  (define caller (spawn (lambda () (parallel-map run-task (iota {TASK_COUNT})))))
  (do () ((= (unbox started-count) {TASK_COUNT})) (sleep 0.1))
  (kill caller)""")
check_equal("whether the workers still sleep", "#t",
            client.evaluate_source("(< (+ (current-second) 3) end-time)"))
check_equal("the count of effects after the cancellation", "0", client.evaluate_source(
    "(begin (sleep (- (+ end-time 2) (current-second))) (unbox late-count))"))
