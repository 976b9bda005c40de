# The first send of a box leaves a procedure from `eval` in it `eq?` to the original, also if the
# process has not used `eval` since it migrated. The control does not migrate.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

output = run_alate("eval", "--nodes=2", f"""
(define parent (self))
(spawn (car (nodes))
       (lambda ()
         (let* ((get-rate (eval '(begin (define rate 1) (define (get-rate) rate) get-rate)))
                (model (box get-rate)))
           {"" if IS_CONTROL else "(migrate! (self) (cadr (nodes)))"}
           (send (self) model)
           (send parent (eq? (unbox model) get-rate)))))
(list (recv))""").stdout.strip()
check_equal("the result of eq?", "(#t)", output)
