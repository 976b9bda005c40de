"""A message that is computed by nested calls of the user's higher-order procedures compiles.

The control computes the same values without sending them.
"""
# case: severity=1

from harness import IS_CONTROL, check_equal, run_alate, write_file

DEFINITIONS = """
(define (sum-by procedure items) (apply + (map procedure items)))
(define (call-thunk thunk) (thunk))
(define (get-balance account) (unbox account))
(define accounts (list (box 1) (box 2)))
"""
MESSAGES = {
    "nested sums": """
      (sum-by (lambda (rate) (sum-by (lambda (account) (* rate (get-balance account))) accounts))
              '(1 2))""",
    "a loop variable in a thunk": """
      (combine (map (lambda (account) (call-thunk (lambda () (* 3 (get-balance account)))))
                    accounts))""",
}

results = {}
for name, message in MESSAGES.items():
    body = message if IS_CONTROL else f"(send (self) {message}) (recv)"
    program = write_file("report.scm", f"""{DEFINITIONS}
      (define (report-total accounts combine) {body})
      (display (report-total accounts (lambda (values) (apply + values))))""")
    results[name] = run_alate("run", program).stdout.strip()
check_equal("the outputs", dict.fromkeys(MESSAGES, "9"), results)
