;; Runs code and passes values on other nodes with plain processes and messages.

(define (get-server index) (list-ref (nodes) index))

;; Returns the result of `thunk`, which runs in a new process on `node`.
(define (run-on node thunk)
  (let ((caller (self)) (tag (make-ref)))
    (spawn-link node (lambda () (send caller (cons tag (thunk)))))
    (recv ((reply-tag . result) (where (eq? reply-tag tag)) result))))

;; Returns `value` after it has been sent through a process on each of `route`.
(define (relay-value value route)
  (let ((tag (make-ref)))
    (send (fold-right (lambda (node next) (spawn-link node (lambda () (send next (recv)))))
                      (self)
                      route)
          (cons tag value))
    (recv ((reply-tag . result) (where (eq? reply-tag tag)) result))))
