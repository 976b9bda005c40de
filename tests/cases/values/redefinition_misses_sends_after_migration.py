# After a migration and a `define`, each kind of send carries the new definition for the first
# content of a cell that the process shared, and for a new one. The control does not migrate.
# case: severity=1
from itertools import product

from harness import IS_CONTROL, check_condition, run_alate

BOX = ("(box (lambda () (get-price)))", "((unbox model))", "set-box!")
VARIABLE = ("(lambda () (get-price))", "(model)", "set!")
TASK = "(await (async run-model))"
MESSAGE = "(call runner run-model)"
SPAWN = "(call (spawn 'n0 serve-thunk) 'run)"
for (content, body, setter), send in product((VARIABLE, BOX), (TASK, MESSAGE, SPAWN)):
    output = run_alate("repl", "--nodes=2", input_text=f"""
(define (serve-calls procedure)
  (recv (('call from argument)
         (reply from (guard (raised (#t (error-object-message raised))) (procedure argument)))))
  (serve-calls procedure))
(define session (spawn 'n0 (lambda () (serve-calls eval))))
(define runner (spawn 'n0 (lambda () (serve-calls (lambda (thunk) (thunk))))))
(call session `(define runner ,runner))
(call session '(define rate 5))
(call session '(define (get-price) (* 100 rate)))
(call session '(define model {content}))
(call session '(define (replace-model!) ({setter} model (lambda () (get-price)))))
(call session '(define (run-model) {body}))
(call session '(define (serve-thunk)
                 (recv (('call from _)
                        (reply from (guard (raised (#t (error-object-message raised)))
                                      (run-model)))))))
(call session '{send})
{"" if IS_CONTROL else "(migrate! session 'n1)"}
(call session '(define rate 6))
(call session '{send})
(call session '(begin (replace-model!) {send}))
""").stdout.strip().splitlines()[-2:]
    check_condition(output == ["600", "600"],
                    f"600 twice, from {send} of {body}", output)
