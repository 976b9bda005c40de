# docs/sql.md: a table is read in order, which `first` and `last` follow. A table has five prices
# for each of 20,000 instruments, in the order of time. With four threads, `last(price)` is the
# fifth price of every instrument. The control uses one thread.
# case: severity=1 timeout=40
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"--threads={1 if IS_CONTROL else 4}", """
  (let* ((indexes (iota 100000))
         (ticks (make-table
                 `((instrument . ,(map (lambda (index) (modulo index 20000)) indexes))
                   (price . ,(map (lambda (index) (+ 101 (quotient index 20000))) indexes))))))
    (table->rows
     (sql "SELECT DISTINCT first(price), last(price) FROM ticks GROUP BY instrument"
          `((ticks . ,ticks)))))""")
check_equal("the distinct first and last prices", "((101 105))", result.stdout.strip())
