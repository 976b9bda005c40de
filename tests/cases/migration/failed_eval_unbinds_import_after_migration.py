# A process keeps its imports when it migrates, also if an earlier `eval` raised because one of the
# names was unbound. The control does not migrate.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

output = run_alate("eval", "--nodes=2", f"""
(define (evaluate-form form) (guard (raised (#t 'raised)) (eval form)))
(define parent (self))
(spawn (car (nodes))
       (lambda ()
         (for-each evaluate-form
                   '((begin (define limit 1) (increment!))
                     (begin (define rate 2)
                            (define-library (counter) (export total increment!)
                              (import (scheme base))
                              (begin (define total 8)
                                     (define (increment!) (set! total (+ total 1)) total)))
                            (import (counter)))))
         {"" if IS_CONTROL else "(migrate! (self) (cadr (nodes)))"}
         (send parent (map evaluate-form '((increment!) total)))))
(recv)""").stdout.strip()
check_equal("((increment!) total)", "(9 9)", output)
