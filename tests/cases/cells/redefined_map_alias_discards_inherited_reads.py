# CELL7: a task's store of a stale read raises, also after the REPL has redefined an alias of
# parallel-map as map. The control defines the alias as map from the start.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", input_text=f"""
(define total (box 0))
(define rate (box 2))
(await (async (lambda () (list total rate) #t)))
(define selected-map {"map" if IS_CONTROL else "parallel-map"})
(define (sum-fees sizes)
  (let ((factor (unbox rate)))
    (apply + (selected-map (lambda (size) (* size factor)) sizes))))
(define selected-map map)
(let ((old (unbox total)))
  (spawn-monitor (lambda () (box-add! total 100)))
  (recv (('down _ _ _) #t))
  (await (async (lambda () (set-box! total (+ old (sum-fees '(1 2))))))))
(unbox total)
""").stdout
check_condition(output.split()[-1] in ("100", "106"), "a total of 100 or 106", output)
