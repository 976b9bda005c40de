# A procedure that is a key of a hash table is still found after one of its callees has been
# redefined at the REPL. The control stores a computed value in the procedure, not a literal.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", input_text=f"""
  (define total 0)
  (define (check-size size) #t)
  (define (reset! size) (check-size size) (set! total {"(- size size)" if IS_CONTROL else "0"}))
  (define labels (make-hash-table eq?))
  (hash-table-set! labels reset! 'found)
  (define (check-size size) (when (> size 5) (error "size exceeds the limit" size)))
  (eq? (car (hash-table-keys labels)) reset!)
  (hash-table-ref/default labels reset! 'missing)""")
check_equal("the results", "#t found", " ".join(result.stdout.split()))

# The new test guards the store, so the code of `reset!` changes. An unrelated one does not.
result = run_alate("repl", input_text="""
  (define total 0)
  (define (check-size size) #t)
  (define (reset! size) (check-size size) (set! total 0) '(1 2))
  (define old-result (reset! 1))
  (define (check-size size) (when (> size 5) (error "size exceeds the limit" size)))
  (eq? old-result (reset! 1))
  (define tables (list (make-hash-table eq?) (make-hash-table) (make-hash-table)))
  (define keys (list reset! reset! (list reset!)))
  (for-each (lambda (table key) (hash-table-set! table key 'found)) tables keys)
  (define weak-table (make-weak-table))
  (weak-table-set! weak-table reset! 'found)
  (define (check-size size) (when (> total 5) (error "total exceeds the limit" total)))
  (map (lambda (table key) (hash-table-ref/default table key 'missing)) tables keys)
  (weak-table-ref weak-table reset! 'missing)""")
check_equal("the results", "#t (found found found) found", " ".join(result.stdout.split()))
