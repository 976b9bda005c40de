;;; Runs cases.scm in Chez Scheme, from this directory. An argument selects one case.

(define (is-selected? name) (member (cdr (command-line)) (list '() (list name))))
(define (get-seconds)
  (let ((now (current-time 'time-monotonic)))
    (+ (time-second now) (* 1e-9 (time-nanosecond now)))))
(define make-eqv-table make-eqv-hashtable)
(define (make-equal-table) (make-hashtable equal-hash equal?))
(define (make-string-table) (make-hashtable string-hash string=?))
(alias arithmetic-shift ash)
(alias hash-table-set! hashtable-set!)
(alias hash-table-ref/default hashtable-ref)

(load "cases.scm")
