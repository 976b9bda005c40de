# A task inherits the read that a helper stores in a captured value, also if the helper only printed
# when its caller was defined. The control defines the caller after the final helper.
# case: severity=1
from harness import ALATE, IS_CONTROL, Client, check_condition

CALLER = """
(define (compute-total) (let ((sums (vector 0))) (fill-sums! sums) (vector-ref sums 0)))"""
HELPER = "(define (fill-sums! sums) (vector-set! sums 0 (unbox total)))"

client = Client([ALATE, "repl"])
client.run_setup("(define total (box 0)) (await (async (lambda () (box? total))))")
client.run_setup("(define (fill-sums! sums) (display sums))")
for source in (HELPER, CALLER) if IS_CONTROL else (CALLER, HELPER):
    client.run_setup(source)
actual = client.evaluate_source("""
(let ((old (compute-total)))
  (await (async (lambda () (box-add! total 100) #t)))
  (guard (raised ((error-object? raised) 'conflict))
    (await (async (lambda () (set-box! total (+ old 1)))))
    (unbox total)))""")
check_condition(actual in ("101", "conflict"), "101 or conflict", actual)
