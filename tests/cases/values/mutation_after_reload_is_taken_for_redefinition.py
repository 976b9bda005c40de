# A box that was filled after the last `define` stays readable when data that its procedure uses is
# mutated, also if the same source was evaluated before. The control evaluates the source once.
# case: severity=3
from harness import ALATE, IS_CONTROL, Client, check_equal

SOURCE = """
(define curve (vector 1 2))
(define (get-price) (vector-ref curve 0))
(define model (box #f))
(await (async (lambda () (set-box! model get-price))))"""

client = Client([ALATE, "repl"])
for _ in range(1 if IS_CONTROL else 2):
    client.run_setup(SOURCE)
client.run_setup("(vector-set! curve 1 5)")
check_equal("((unbox model))", "1", client.evaluate_source("((unbox model))"))
