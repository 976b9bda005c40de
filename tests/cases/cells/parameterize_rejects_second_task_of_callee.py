# Tasks that a callee starts and awaits in turn may each store a multiple of one parameter, as there
# is no race. In the control, the parameter's value is a literal.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

path = write_file("scenarios.scm", f"""
(define limit (box 10))
(define baseline (make-parameter 0))
(define (run-scenario! factor)
  (await (async (lambda () (set-box! limit (* factor (baseline))) (unbox limit)))))
(write (parameterize ((baseline {"10" if IS_CONTROL else "(unbox limit)"}))
         (list (run-scenario! 2) (run-scenario! 3))))
""")
check_equal("the limits", "(20 30)", run_alate("run", path).stdout.strip())
