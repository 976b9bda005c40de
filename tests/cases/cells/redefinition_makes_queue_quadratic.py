# Taking the first element of a list in a shared box takes constant time, also after a `define` has
# affected a procedure in an unrelated cell. The control omits that `define`.
# case: exclusive severity=2 timeout=120
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=1", input_text=f"""
(define (get-rate) 1)
(define pricer (box (lambda () (get-rate))))
(define queue (box '()))
(define first-price (await (async (lambda () (unbox queue) ((unbox pricer))))))
{"" if IS_CONTROL else "(define (get-rate) 2)"}
(set-box! queue (list-tabulate 10000 (lambda (index) (lambda () index))))
(let ((start (current-second)))
  (do () ((null? (unbox queue)) (- (current-second) start))
    (set-box! queue (cdr (unbox queue)))))
""").stdout.strip()
print(output)
check_condition(float(output.split()[-1]) < 1, "10,000 removals in under 1 s", output)
