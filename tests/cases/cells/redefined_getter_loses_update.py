# A store that depends on a read in a callee raises, or is atomic, if another process
# wrote the variable in between, also if the REPL has redefined the callee after its caller.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define total 0)
(define (get-total) {"total" if IS_CONTROL else "0"})
(define (add-hundred!) (set! total (+ total 100)))
(define (add-one!)
  (let ((old-total (get-total))) (await (async add-hundred!)) (set! total (+ old-total 1))))
(define (get-total) total)
(let ((status (guard (raised ((error-object? raised) 'raised)) (add-one!) 'stored)))
  (list status total))
""").stdout.strip()
check_condition(output in ("(stored 101)", "(raised 100)"), "(stored 101) or (raised 100)", output)
