# A closure in a shared box follows a `define`, also if it has a free variable. The control's
# closure has none.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

PRICER = "(lambda () (* 100 rate))" if IS_CONTROL else "(make-pricer 100)"
STORES = {
    "the first content": f"(define model (box {PRICER}))",
    "a later content": f"""(define model (box #f))
                           (await (async (lambda () (unbox model))))
                           (set-box! model {PRICER})""",
}
outputs = {}
for description, store in STORES.items():
    outputs[description] = run_alate("repl", "--nodes=2", input_text=f"""
(define rate 5)
(define (make-pricer notional) (lambda () (* notional rate)))
{store}
(define (run-model) (await (async (lambda () ((unbox model))))))
(run-model)
(define rate 6)
'redefined
(run-model)
""").stdout.partition("redefined\n")[2].strip()
check_condition(all(output == "600"
                    for output in outputs.values()),
                "600", outputs)
