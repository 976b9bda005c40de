# At the REPL, a setter that is defined after its caller does not store a stale argument.
# The control defines the setter first.
# case: severity=1
from harness import ALATE, IS_CONTROL, Client, check_equal

SETTER = "(define (set-total! value) (set-box! total value))"
CALLER = """
(define (run-update)
  (let ((old (get-total)))
    (overwrite-total! 100)
    (number->string (get-total))
    (guard (raised (#t #f)) (set-total! (+ old 1)))
    (get-total)))"""

client = Client([ALATE, "repl"])
client.run_setup("""
(define total (box 0))
(define (get-total) (unbox total))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(overwrite-total! 0)""")
for source in (SETTER, CALLER) if IS_CONTROL else (CALLER, SETTER):
    client.run_setup(source)
check_equal("the total", "100", client.evaluate_source("(run-update)"))
