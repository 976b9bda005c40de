# CELL7: an awaited store under a test does not raise after the branch's own tasks, also if a
# redefinition has added those tasks. The control omits the test of `total`.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

TASKS = "(parallel-map (lambda (index) (set! total (+ total 1))) '(1 2))"
BRANCHES = ["(run-batch) (await (async (lambda () (set! total 0) 'reset)))",
            "(await (async (lambda () (run-batch) (set! total 0) 'reset)))",
            "(await (async reset-total!))"]
results = [run_alate("repl", input_text=f"""
(define total 0)
(await (async (lambda () (set! total 0) #t)))
(define (run-batch) (sleep 0.001))
(define (reset-total!) (set! total 0) 'reset)
(define (run-step) (when {"#t" if IS_CONTROL else "(= total 0)"} {branch}))
(define (run-batch) {TASKS})
(define (reset-total!) {TASKS} (set! total 0) 'reset)
'ready
(run-step)
""").stdout.partition("ready\n")[2].strip() for branch in BRANCHES]
check_equal("the results", ["reset"] * len(BRANCHES), results)
