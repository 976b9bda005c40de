;; Runs code and passes values on other nodes with plain processes and messages.

(load "tests/scheme/check.scm")

(define (get-server index) (list-ref (nodes) index))
(define (get-statistic name node) (cdr (assq name (node-stats node))))
(define (receive-message) (recv (message message) (after 60 (error "no message arrived"))))

;; Runs `thunk` in a new process on `node`, and returns or raises what it did.
(define (run-on node thunk)
  (let ((parent (self)) (tag (make-ref)))
    (spawn node (lambda ()
                  (send parent (guard (raised (#t (list tag #f raised))) (list tag #t (thunk))))))
    (recv ((sender returned? value) (where (eq? sender tag)) (if returned? value (raise value))))))

;; Returns `value` after it has been sent through a process on each of `route`.
(define (relay-value value route)
  (let ((tag (make-ref)))
    (send (fold-right (lambda (node next) (spawn-link node (lambda () (send next (recv)))))
                      (self)
                      route)
          (cons tag value))
    (recv ((reply-tag . result) (where (eq? reply-tag tag)) result))))
