# S1, VAL6: a child does not fetch remote boxes that it never reads (here 200 MB), even after a
# `define` of a procedure that a task has used. The control omits the `define`.
# case: severity=2
from harness import IS_CONTROL, PRELUDE, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""{PRELUDE}
(define (get-rate) 1)
(define curves
  (await (async (lambda ()
                  (map (lambda (index) (box (make-f64vector 500000 (+ 0. index (get-rate)))))
                       (iota 50))))))
{"" if IS_CONTROL else "(define (get-rate) 2)"}
(run-on-node (current-node) (lambda () (length curves)))
(cdr (assq 'bytes-received (node-stats)))
""").stdout.split()[-1]
check_condition(int(output) < 1000000, "bytes-received < 1000000", output)
