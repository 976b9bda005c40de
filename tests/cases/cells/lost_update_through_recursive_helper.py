# A stale value that a recursive helper stores does not overwrite another process's write.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

STORE_IN_TASK = "(await (async (lambda () (set-box! total value))))"
TASK_BODY = STORE_IN_TASK if IS_CONTROL else \
    f"(if (= count 0) {STORE_IN_TASK} (store-in-task! value (- count 1)))"
SECOND_STORE = "(set-box! other value)" if IS_CONTROL else "(store-in-both! other #f value)"

result = run_alate("eval", f"""
(define total (box 0))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(define (store-in-task! value count) {TASK_BODY})
(define (store-in-both! cell other value) (set-box! cell value) (when other {SECOND_STORE}))
(define (test-task)
  (overwrite-total! 0)
  (let ((old (unbox total)))
    (overwrite-total! 100)
    (guard (raised (#t #f)) (store-in-task! (+ old 1) 1))
    (unbox total)))
(define (test-setter)
  (overwrite-total! 0)
  (let ((old (unbox total)))
    (overwrite-total! 100)
    (number->string (unbox total))
    (guard (raised (#t #f)) (store-in-both! (box 0) total (+ old 1)))
    (unbox total)))
(list (test-task) (test-setter))""")
check_equal("the totals", "(100 100)", result.stdout.strip())
