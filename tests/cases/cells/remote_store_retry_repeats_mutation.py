# A store whose value expression mutates the caller's data raises after a conflict, or leaves
# that data consistent with what it stored, also if the cell's home is another node.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

result = run_alate("eval", "--nodes=1", f"""
  (define (run-on-node node thunk)
    (call (spawn node (lambda () (recv (('call from _) (reply from (thunk)))))) 'run))
  (let ((next-id 1))
    (define (allocate-id! between-read-and-store)
      (let ((id (vector #f)))
        (define (take-id! old _) (vector-set! id 0 old) (+ old 1))
        (guard (raised (#t 'error))
          (set! next-id (take-id! next-id (between-read-and-store)))
          (vector-ref id 0))))
    (run-on-node {"(current-node)" if IS_CONTROL else "'n0"}
                 (lambda ()
                   (let* ((parent (self))
                          (allocate-other-id
                            (lambda () (send parent (allocate-id! (lambda () 0))) 0))
                          (id (allocate-id! (lambda () (run-on-node 'n0 allocate-other-id)))))
                     (list (recv) id)))))""")
check_condition(result.stdout.strip() in ("(1 2)", "(1 error)"), "two distinct ids, or an error",
                result.stdout.strip())
