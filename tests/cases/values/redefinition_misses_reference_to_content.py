# After a `define`, a list of procedures gives the new result or an error, also if it has become the
# content of a shared box. The control does not send the box.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=1", input_text=f"""
(define (get-rate) 1)
(define pricers (list (lambda (amount) (* amount (get-rate)))))
(define model (box pricers))
(define counts ({"map" if IS_CONTROL else "parallel-map"} (lambda (_) (length (unbox model))) '(1)))
(define (get-rate) 2)
((car pricers) 100)
""").stdout.strip()
check_condition(output.endswith("200") or "error" in output, "200 or an error", output)
