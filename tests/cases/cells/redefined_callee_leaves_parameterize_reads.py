# A task's store does not depend on the `parameterize` of an earlier call that has returned, also if
# the callee was redefined as a stub for that call. The control does not define the stub.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

SAVE = "(define (save-limit!) (await (async (lambda () (set-box! limit (* 2 (base)))))))"
output = run_alate("repl", input_text=f"""
(define limit (box 1))
(define base (make-parameter 10))
{SAVE}
(define (double-limit!) (parameterize ((base (unbox limit))) (save-limit!)))
(double-limit!)
{"" if IS_CONTROL else "(define (save-limit!) 'skipped)"}
(double-limit!)
{SAVE}
(await (async (lambda () (set-box! limit 7))))
(unbox limit)
'ready
(save-limit!)
(unbox limit)
""").stdout
check_equal("the limit", "20", output.partition("ready\n")[2].strip())
