# After a `define`, a procedure from `eval` that a task stored in a remote box gives the new result
# or an error, also if its code has been collected in between. The control evaluates nothing else.
# case: severity=1
import time

from harness import ALATE, IS_CONTROL, Client, check_condition

client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup("""(define rate 1)
  (define model (await (async (car (nodes)) (lambda () (box #f)))))""")
client.evaluate_source(
    "(eval '(await (async (cadr (nodes)) (lambda () (set-box! model (lambda () rate))))))")
numbers = " ".join(map(str, range(3000)))
for _ in range(0 if IS_CONTROL else 12):
    client.evaluate_source("(length (iota 3000000))" + f"(length '({numbers}))\n" * 20)
    time.sleep(0.7)
client.run_setup("(define rate 2)")
result = client.evaluate_source("(guard (raised (#t 'raised)) ((unbox model)))")
check_condition(result in ("2", "raised"), "2 or an error", result)
