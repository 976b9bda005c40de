# A list of procedures that has become the content of a shared box follows a `define` after a
# migration. The control does not migrate.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("eval", "--nodes=2", f"""
(define parent (self))
(spawn (car (nodes))
       (lambda ()
         (eval '(begin (define (get-rate) 1) (define pricers (list (lambda () (get-rate))))))
         (send (self) (box (eval 'pricers)))
         {"" if IS_CONTROL else "(migrate! (self) (cadr (nodes)))"}
         (eval '(define (get-rate) 2))
         (send parent (guard (raised (#t 'raised)) (list (eval '((car pricers))))))))
(recv)""").stdout.strip()
check_condition("(2)" in output or "raised" in output, "(2) or an error", output)
