# The macros of a process's `eval` top level are the same after a migration, also if the
# process has since changed the list that it passed to `eval`.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=2", f"""
  (define (expand-rate)
    (let ((rule (list '(_) 0.01)))
      (eval `(define-syntax base-rate (syntax-rules () ,rule)))
      (set-car! (cdr rule) 0.05)
      (eval `(define-syntax stressed-rate (syntax-rules () ,rule)))
      {"" if IS_CONTROL else "(migrate! 'n1)"}
      (eval '(list (base-rate) (stressed-rate)))))
  (call (spawn 'n0 (lambda () (recv (('call from _) (reply from (expand-rate)))))) 'run)""")
check_equal("the base and stressed rates", "(0.01 0.05)", result.stdout.strip())
