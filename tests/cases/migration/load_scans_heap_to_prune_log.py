# In a spawned process, the time of a `load` does not depend on the size of its data. Here it has
# loaded 30 files, and then loads versions of one more. The control has loaded 2 files.
# case: severity=2 timeout=120
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("eval", "--nodes=1", f"""
(define (load-definition name index)
  (call-with-output-file "model.scm" (lambda (port) (write `(define (,name) ,index) port)))
  (load "model.scm"))
(await (async (lambda ()
  (eval '(define trades (list-tabulate 300000 list)))
  (do ((index 0 (+ index 1))) ((= index {2 if IS_CONTROL else 30}))
    (load-definition (string->symbol (format "model-~a" index)) index))
  (let ((start (current-second)))
    (do ((index 0 (+ index 1))) ((= index 25)) (load-definition 'get-rate index))
    (- (current-second) start)))))
""").stdout.strip()
print(output)
check_condition(float(output) < 0.5, "25 loads in under 0.5 s", output)
