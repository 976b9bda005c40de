# A procedure calls the current definition of its callee with the argument that its source names,
# also if the previous definition only called that argument. The control omits the test of `total`.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

DEFINITIONS = f"""
(define total 0)
(await (async (lambda () (set! total 0) #t)))
(define (call-logged procedure) (procedure))
(define (reset-total!) (set! total 0) 'reset)
(define (run-step) (when {"#t" if IS_CONTROL else "(= total 0)"} (call-logged reset-total!)))
"""
EXPECTED_RESULTS = {
    "(define (call-logged procedure) (eq? procedure reset-total!))": "#t",
    """(define (call-logged procedure) (procedure 9))
       (define (reset-total! value) (set! total value) total)""": "9",
    """(define (call-logged procedure)
         (parallel-map (lambda (index) (set! total (+ total 1))) '(1 2))
         (procedure))""": "reset",
}
results = [run_alate("repl", input_text=f"{DEFINITIONS} {source}\n'ready\n(run-step)\n")
           .stdout.partition("ready\n")[2].strip() for source in EXPECTED_RESULTS]
check_equal("the results", list(EXPECTED_RESULTS.values()), results)
