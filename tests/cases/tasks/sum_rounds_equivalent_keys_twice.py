# parallel-sum adds exactly and rounds once, also the values of keys that only the custom
# equivalence of a hash table identifies.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=2", f"""
  (hash-table-values
   (parallel-sum (lambda (symbol amount)
                   (alist->hash-table (list (cons symbol amount)) string-ci=? string-ci-hash))
                 '("acme" "acme" "{"acme" if IS_CONTROL else "ACME"}")
                 '(1e16 1.0 -1e16)))""")
check_equal("the values of the sum", "(1.0)", result.stdout.strip())
