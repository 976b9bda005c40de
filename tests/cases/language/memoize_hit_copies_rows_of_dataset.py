# A hit of a memoized procedure takes about as long for any argument. If the argument is a table
# that was filtered from a dataset, each hit copies and hashes the whole table. The control filters
# a private copy of the dataset.
# case: severity=3
from harness import IS_CONTROL, check_condition, run_alate

table_expression = "(thaw (dataset-ref 'prices))" if IS_CONTROL else "(dataset-ref 'prices)"
result = run_alate("eval", "--threads=2", f"""
(dataset-put! 'prices (make-table `((ticker . ,(map number->string (iota 50000)))
                                    (close . ,(make-list 50000 1.5)))))
(define prices (table-filter {table_expression} 'close positive?))
(define compute-mean (memoize (lambda (table) (mean (table-column table 'close)))))
(compute-mean prices)
(define start-time (current-second))
(do ((index 0 (+ index 1))) ((= index 2000)) (compute-mean prices))
(- (current-second) start-time)""")
check_condition(float(result.stdout) < 1, "2,000 hits within 1 s", f"{result.stdout.strip()} s")
