# An eq? table is keyed by a literal, and a procedure in the same value returns that literal. The
# lookup must succeed in a dataset and after `thaw`, as it does after a send (the control).
# case: severity=3
from harness import IS_CONTROL, PRELUDE, check_equal, run_alate

COPIES = ("(run-on-node (car (nodes)) look-up) (await (async look-up))" if IS_CONTROL else
          "(begin (dataset-put! 'model look-up) ((dataset-ref 'model))) ((thaw (freeze look-up)))")
result = run_alate("eval", "--nodes=2", PRELUDE + f"""
  (define (get-key) '(missing))
  (define table (make-hash-table eq?))
  (hash-table-set! table (get-key) 1)
  (define look-up (let ((table table)) (lambda () (hash-table-ref/default table (get-key) #f))))
  (list {COPIES})""")
check_equal("the two lookups", "(1 1)", result.stdout.strip())
