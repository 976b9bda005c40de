# A task inherits the read that a getter made before the first send of its cell, also if its value
# depends on a later read too. The control sends the cell first.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

CELLS = [("(box 0)", "(unbox total)", "set-box!"), ("0", "total", "set!")]

for initial_value, read, store in CELLS:
    for update, expected in [
        ("(let ((old (get-total))) (overwrite-total! 100) (store-in-task! (+ old 1)))", "100"),
        ("""(let ((old (get-total)))
              (overwrite-total! 100)
              (number->string (get-total)) (store-in-task! (+ old 1)))""", "100"),
        (f"""(let ((old {read}))
               (overwrite-total! 100)
               (let ((new {read})) (store-in-task! (+ new old 1))))""", "100"),
        ("(let ((old (get-total))) (store-in-task! (+ old 1)))", "1"),
        ("""(get-total)
            (overwrite-total! 100)
            (let ((new (get-total))) (store-in-task! (+ new 1)))""", "101"),
    ]:
        source = f"""
(define total {initial_value})
(define (get-total) {read})
(define (overwrite-total! value) (spawn-monitor (lambda () ({store} total value))) (recv))
(define (store-in-task! value) (await (async (lambda () ({store} total value)))))
(define (run-update) {update})
{"(overwrite-total! 0)" if IS_CONTROL else ""}
(guard (raised (#t #f)) (for-each (lambda (procedure) (procedure)) (list run-update)))
(get-total)"""
        for program in (source, f"(let () {source})"):
            result = run_alate("eval", program)
            check_equal(f"the total of {program}", expected, result.stdout.strip())
