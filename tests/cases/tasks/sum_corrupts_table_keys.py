# parallel-sum adds hash tables by key, with the equivalence of the first task's table. If
# the tables differ in equivalence, the sum has the original keys, or parallel-sum raises.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

CUSTOM_TABLE = "(make-hash-table string-ci=? string-ci-hash)"
result = run_alate("eval", "--nodes=2", f"""
  (define (count-trades symbols)
    (if (null? symbols)
        {CUSTOM_TABLE if IS_CONTROL else "(make-hash-table)"}
        (let ((counts {CUSTOM_TABLE}))
          (for-each (lambda (symbol) (hash-table-set! counts symbol 1)) symbols)
          counts)))
  (hash-table->alist (parallel-sum count-trades '(() ("acme") ("acme"))))""")
output = result.stdout.strip()
check_condition(output == '(("acme" . 2))' or output.startswith("error: parallel-sum"),
                '(("acme" . 2)), or an error from parallel-sum', output)
