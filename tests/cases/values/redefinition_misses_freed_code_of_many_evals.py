# As redefinition_misses_freed_code_of_eval, but the process sends 17,000 other lambdas from `eval`
# before the `define`. The control sends 170.
# case: severity=1
import time

from harness import ALATE, IS_CONTROL, Client, check_condition

client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup("""(define rate 1)
  (define model (await (async (car (nodes)) (lambda () (box #f)))))""")
client.evaluate_source(
    "(eval '(await (async (cadr (nodes)) (lambda () (set-box! model (lambda () rate))))))")
client.run_setup(f"""(let ((lambdas (map (lambda (index) (eval `(lambda () (+ rate ,index))))
                                         (iota {170 if IS_CONTROL else 17000}))))
  (await (async (car (nodes)) (lambda () (length lambdas)))))""")
numbers = " ".join(map(str, range(3000)))
for _ in range(12):
    client.evaluate_source("(length (iota 3000000))" + f"(length '({numbers}))\n" * 20)
    time.sleep(0.7)
client.run_setup("(define rate 2)")
result = client.evaluate_source("(guard (raised (#t 'raised)) ((unbox model)))")
check_condition(result in ("2", "raised"), "2 or an error", result)
