# The result of `freeze` in a shared box keeps its old definitions with no error, also if a task
# freezes a procedure that it has captured. In the control, the REPL freezes it.
# case: severity=3
from harness import ALATE, IS_CONTROL, Client, check_equal

client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup("""(define rate 1)
  (define (get-price) (* 10 rate))
  (define baseline (await (async (car (nodes)) (lambda () (box #f)))))
  (define reader
    (spawn (cadr (nodes))
           (lambda () (recv (('call from cell) (reply from ((unbox cell))))))))""")
store = "(set-box! baseline (freeze get-price))"
client.run_setup(store if IS_CONTROL else f"(await (async (lambda () {store})))")
client.run_setup("(define rate 2)")
for source in ("(call reader baseline)",
               "(job-result (job-submit 'price (lambda () ((unbox baseline)))))",
               "((unbox baseline))"):
    check_equal(source, "10", client.evaluate_source(source))
    print(source, "is correct")
