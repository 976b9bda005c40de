# docs/sql.md: a table is read in order, which `first` and `last` follow. They do so beside
# count(DISTINCT ...), and through a WITH query that is used twice. The control uses one thread.
# case: severity=1 timeout=50
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"--threads={1 if IS_CONTROL else 4}", """
  (let* ((indexes (iota 1000000))
         (ticks (make-table `((price . ,indexes)
                              (venue . ,(map (lambda (index) (modulo index 500)) indexes))))))
    (define (run-query query) (table->rows (sql query `((ticks . ,ticks)))))
    (delete-duplicates
     (append-map
      (lambda (attempt)
        (append (run-query "SELECT first(price), last(price), count(DISTINCT venue) FROM ticks")
                (run-query "WITH valid AS (FROM ticks WHERE venue >= 0)
                            SELECT first(price), last(price), 500 FROM valid
                            WHERE price >= (SELECT min(price) FROM valid)")))
      (iota 10))))""")
check_equal("the distinct results", "((0 999999 500))", result.stdout.strip())
