# Directly after a migration, 1,000 first sends of boxes with procedures take at most 5 times as
# long as without one, if the process has 40,000 other procedures. The control has 40.
# case: exclusive severity=3
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("eval", "--nodes=2", "--threads=2", f"""
(define (measure-sends should-migrate)
  (eval '(begin (define a 1) (define b 2) (define c 3) (define d 4) (define e 1)))
  (let ((formulas (map (lambda (index) (eval `(lambda () (+ a b c d ,index))))
                       (iota {40 if IS_CONTROL else 40000})))
        (boxes (map (lambda (index) (box (eval `(lambda () (+ e ,index))))) (iota 1000))))
    (when should-migrate (migrate! (self) (cadr (nodes))))
    (let ((start (current-second)))
      (for-each (lambda (cell) (send (self) cell) (recv)) boxes)
      (cons (- (current-second) start) (length formulas)))))
(map (lambda (flag) (car (await (async (car (nodes)) (lambda () (measure-sends flag))))))
     '(#f #t))""").stdout.strip()
baseline_seconds, seconds = map(float, output.strip("()").split())
check_condition(seconds < 5 * baseline_seconds + 0.2, "at most 5 times as long", output)
