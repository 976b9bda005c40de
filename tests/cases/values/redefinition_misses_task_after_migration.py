# A task gets the new definition for the first content of a box that its caller shared, also once
# the caller has migrated. The control does not migrate.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (serve-forms)
  (recv (('call from form)
         (reply from (guard (raised (#t (error-object-message raised))) (eval form)))))
  (serve-forms))
(define session (spawn 'n0 serve-forms))
(call session '(define rate 5))
(call session '(define (get-rate) rate))
(call session '(define model (box (lambda () (* 100 (get-rate))))))
(call session '(define (run-model) (await (async (lambda () ((unbox model)))))))
(call session '(run-model))
{"" if IS_CONTROL else "(migrate! session 'n1)"}
(call session '(define rate 6))
(call session '(run-model))
""").stdout.strip().splitlines()[-1]
check_condition(output == "600",
                "600", output)
