# A process's `eval` top level moves with it, also if it has a variable with the name of a
# built-in, such as `count`, and has then loaded a file that assigns it and defines a macro.
# case: severity=2
from harness import IS_CONTROL, PRELUDE, check_equal, run_alate, write_file

plugin = write_file("plugin.scm", """
  (define-syntax increment! (syntax-rules () ((_ name) (set! name (+ name 1)))))
  (define (record-trade!) (increment! count) count)""")
result = run_alate("eval", "--nodes=2", f"""
  {PRELUDE}
  (run-on-node 'n0 (lambda ()
                     (eval '(define count 0))
                     (load "{plugin}")
                     (eval '(record-trade!))
                     {"" if IS_CONTROL else "(migrate! 'n1)"}
                     (list (capture-error (eval '(record-trade!)))
                           (capture-error (eval '(+ 1 2))))))""")
check_equal("the results of the two later evaluations", "(2 3)", result.stdout.strip())
