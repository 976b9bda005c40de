# A task raises if a procedure in a remote box keeps a constant that has been defined again as an
# assigned variable with an equal value. In the control, the new value differs.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define shift 5)
(define (get-rate) (+ 100 shift))
(define model (await (async 'n1 (lambda () (box #f)))))
(set-box! model (lambda () (get-rate)))
(define (set-shift! value) (set! shift value))
(define shift {6 if IS_CONTROL else 5})
(set-shift! 7)
(await (async (lambda () ((unbox model)))))
""").stdout.strip()
check_condition(output == "107" or "previous definition of shift" in output,
                "107, or an error about the previous definition of shift", output)
