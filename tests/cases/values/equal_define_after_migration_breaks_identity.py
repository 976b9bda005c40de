# After a definition of equal mutable data, a read of a cell returns its owner's list or raises,
# whether the owner migrates before or after that definition. The control does not migrate.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

MIGRATION = "" if IS_CONTROL else "(migrate! (self) (cadr (nodes))) (collect-garbage)"
DEFINITION = "(eval '(define curve (list 1 2)))"
for steps in (MIGRATION + DEFINITION, DEFINITION + MIGRATION):
    output = run_alate("eval", "--nodes=2", f"""
(define parent (self))
(spawn (car (nodes))
       (lambda ()
         (eval '(begin (define curve (list 1 2))
                       (define models (list (lambda () (car curve))))
                       (define registry (box models))))
         (send (self) (eval 'registry))
         {steps}
         (send parent (guard (raised (#t 'raised)) (eval '(eq? (unbox registry) models))))))
(recv)""").stdout.strip()
    check_condition(output in ("#t", "raised"), "#t or an error", output)
