# A task raises if a procedure in a remote box keeps the previous definition, also if that was 0
# and the new one is an assigned variable. In the control, the previous value is 1.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define shift {1 if IS_CONTROL else 0})
(define (get-rate) (+ 100 shift))
(define model (await (async 'n1 (lambda () (box #f)))))
(set-box! model (lambda () (get-rate)))
(define (set-shift! value) (set! shift value))
(define shift 7)
(await (async (lambda () ((unbox model)))))
""").stdout.strip()
check_condition(output == "107" or "previous definition of shift" in output,
                "107, or an error about the previous definition of shift", output)
