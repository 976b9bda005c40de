# A job that a task submits gets the new definition for a procedure in a remote box.
# The control submits the job from the REPL.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

SUBMISSION = "(job-result (job-submit 'price (lambda () ((car (unbox models))))))"
output = run_alate("repl", "--nodes=2", input_text=f"""
(define rate 5)
(define (get-rate) rate)
(define models (await (async 'n1 (lambda () (box '())))))
(begin (set-box! models (list (lambda () (* 100 (get-rate))))) 'stored)
(define rate 6)
{SUBMISSION if IS_CONTROL else f"(await (async 'n0 (lambda () {SUBMISSION})))"}
""").stdout.partition("stored\n")[2].strip()
check_condition(output == "600",
                "600", output)
