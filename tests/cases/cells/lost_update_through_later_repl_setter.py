# At the REPL, the first setter value does not store a stale argument of an earlier procedure.
# The control uses a setter as a value first.
# case: severity=1
from harness import ALATE, IS_CONTROL, Client, check_equal

client = Client([ALATE, "repl"])
client.run_setup("(define total (box 0))")
client.run_setup("(await (async (lambda () total)))")
if IS_CONTROL:
    client.run_setup("(define setters (list (lambda (value) (set-box! total value))))")
client.evaluate_source("""
(define (update-total! setter)
  (let ((old (unbox total)))
    (await (async (lambda () (box-add! total 100) #t)))
    (number->string (unbox total))
    (guard (raised (#t #f)) (setter (+ old 1)))
    (unbox total)))""")
check_equal("the total", "100",
            client.evaluate_source("(update-total! (lambda (value) (set-box! total value)))"))
