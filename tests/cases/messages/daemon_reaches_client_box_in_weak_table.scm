;; `spawn-daemon` raises if its thunk reaches a box of a client through a server's weak table.
;; The control reaches it through a server's box.
;; case: nodes=2 severity=3
(define client-box (box 1))
(define (make-server-table)
  (let ((table (make-weak-table)))
    (weak-table-set! table 'rate client-box)
    table))
(define container
  (await (async (first (nodes))
                (if (get-environment-variable "CASE_CONTROL")
                    (lambda () (box client-box))
                    make-server-table))))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (spawn-daemon (first (nodes)) (lambda () (recv) (write container)))))
(format #t "expected: error~%actual: ~s~%" actual)
(exit (eq? actual 'error))
