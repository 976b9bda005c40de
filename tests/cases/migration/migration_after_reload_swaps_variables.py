# After a migration, a library variable in a process's `eval` top level has its own value,
# also if the process has loaded the file that imports that library twice. There is no fault.
# case: severity=1
from harness import IS_CONTROL, PRELUDE, check_equal, run_alate, write_file

write_file("rates.sld", """
  (define-library (rates) (export interest-rate) (import (scheme base))
    (begin (define interest-rate 0.05)))""")
write_file("fees.sld", """
  (define-library (fees) (export fee) (import (scheme base))
    (begin (define fee 250)))""")
write_file("model.scm", """
  (import (rates))
  (define-syntax percent (syntax-rules () ((_ fraction) (* 100 fraction))))""")
result = run_alate("eval", "--nodes=2", f"""
  {PRELUDE}
  (run-on-node 'n0 (lambda ()
                     (load "model.scm")
                     (load "model.scm")
                     (eval '(import (fees)))
                     {"" if IS_CONTROL else "(migrate! 'n1)"}
                     (map (lambda (name) (capture-error (eval name))) '(interest-rate fee))))""")
check_equal("interest-rate and fee", "(0.05 250)", result.stdout.strip())
