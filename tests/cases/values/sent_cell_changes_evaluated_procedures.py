# The first send of a box leaves a procedure from a spawned process's `eval` in it `eq?` to the
# original, which still follows a `define` after a migration. The control does not send the box.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

output = run_alate("eval", "--nodes=2", f"""
(define parent (self))
(spawn (car (nodes))
       (lambda ()
         (eval '(begin (define rate 1) (define (get-rate) rate) (define model (box get-rate))))
         {"" if IS_CONTROL else "(send (self) (eval 'model))"}
         (let ((is-same (eval '(eq? (unbox model) get-rate))))
           (migrate! (self) (cadr (nodes)))
           (collect-garbage)
           (eval '(define rate 2))
           (send parent (list is-same (eval '(get-rate)))))))
(recv)""").stdout.strip()
check_equal("the identity and the rate", "(#t 2)", output)
