# A process's `eval` top level is the same after a migration. A definition of a built-in's
# name whose expression raised leaves the built-in in place, also after the move.
# case: severity=3
from harness import IS_CONTROL, PRELUDE, check_equal, run_alate

result = run_alate("eval", "--nodes=2", f"""
  {PRELUDE}
  (run-on-node 'n0 (lambda ()
                     (capture-error (eval '(define mean (/ 1 0))))
                     {"" if IS_CONTROL else "(migrate! 'n1)"}
                     (capture-error (eval '(mean '(1.0 3.0))))))""")
check_equal("the mean", "2.0", result.stdout.strip())
