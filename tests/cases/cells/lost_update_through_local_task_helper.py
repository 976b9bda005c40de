# A task that a local helper starts inherits the read behind the helper's argument.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

SOURCE = """
(define total 0)
(define (store-in-task! value) (await (async (lambda () (set! total value)))))
(define (run-update)
  (await (async (lambda () total 0)))
  (let ((old total))
    (spawn-monitor (lambda () (set! total 100)))
    (recv)
    (number->string total)
    (guard (raised (#t #f)) (store-in-task! (+ old 1)))
    total))
(run-update)"""

result = run_alate("eval", SOURCE if IS_CONTROL else f"(let () {SOURCE})")
check_equal("the total", "100", result.stdout.strip())
