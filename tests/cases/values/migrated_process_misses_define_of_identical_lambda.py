# A process that has migrated sends one `eval` lambda twice: with an imported `rate`, and with its
# own. After a `define`, the second gives the new result or an error. The control omits the first.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("eval", "--nodes=3", "--threads=2", f"""
(define (collect-code)
  (do ((round 0 (+ round 1))) ((= round 5)) (collect-garbage) (sleep 0.7)))
(define (run-model)
  (eval '(define-library (rates) (export rate) (import (scheme base)) (begin (define rate 7))))
  (eval '(import (rates)))
  (migrate! (self) (cadr (nodes)))
  (eval '(define model (await (async (car (nodes)) (lambda () (box #f))))))
  (let ((publish '(await (async (caddr (nodes)) (lambda () (set-box! model (lambda () rate)))))))
    {"" if IS_CONTROL else "(eval publish)"}
    (eval '(define rate 1))
    (eval publish))
  (collect-code)
  (eval '(define rate 2))
  (guard (raised (#t 'raised)) (eval '((unbox model)))))
(list (await (async (car (nodes)) run-model)))""").stdout.strip()
check_condition(output.endswith(("(2)", "(raised)")), "(2) or an error", output)
