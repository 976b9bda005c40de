# A read that only feeds printed progress leaves an update atomic. A read whose printed text or
# `let` variable becomes part of the operand makes it a checked store.
# case: severity=1
from harness import check_condition, check_equal, run_alate

PROGRESS_BODIES = [
    "(define count (+ total 1)) (when (even? count) (display count log-port)) 1",
    "(let* ((old total) (percent (/ old 100))) (write-log percent) 1)",
    "(display total (current-output-port)) (flush-output-port (current-output-port)) 1",
    '(with-output-to-file "latest.log" (lambda () (display total))) 1',
    '(call-with-output-file "latest.log" (lambda (port) (write total port))) 1',
    "(guard (error (#t 0)) (write-log total) 1)",
]
DEPENDENT_BODIES = [
    "(let ((old total)) (write-log old) old)",
    "(let* ((old total) (get-old (lambda () old))) (display old) (get-old))",
    "(let ((port (open-output-string))) (write-total port) (parse-output port))",
    "(string->number (call-with-output-string (lambda (port) (write-total port) #t)))",
    "(string->number (with-output-to-string (lambda () (display total) #t)))",
    '(string->number (format #f "~a" total))',
]


def run_updates(body: str) -> str:
    output = run_alate("eval", f"""
(define total 1)
(define log-port (open-output-file "progress.log"))
(define (write-log value) (write value log-port) (newline log-port))
(define (write-total port) (write total port))
(define (parse-output port) (string->number (get-output-string port)))
(define (compute-increment) {body})
(define (delay-value value) (sleep 0.05) value)
(parallel-map (lambda (index) (set! total (+ total (delay-value (compute-increment))))) (iota 10))
(newline)
total""").stdout
    return "raised" if "would be lost" in output else output.split()[-1]


for source in PROGRESS_BODIES:
    check_equal(source, "11", run_updates(source))
for source in DEPENDENT_BODIES:
    outcome = run_updates(source)
    check_condition(outcome in ("raised", "1024"), f"1024 or an error for {source}", outcome)
