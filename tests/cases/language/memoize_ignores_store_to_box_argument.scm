;; docs/tasks.md: a memoized call is repeated if an argument has been modified. That includes a store
;; to a box that is an argument. The control passes the box's content.
;; case: severity=1
(define spot (box 3.0))
(define get-spot (memoize (lambda (source) (if (box? source) (unbox source) source))))
(define (get-argument) (if (get-environment-variable "CASE_CONTROL") (unbox spot) spot))
(get-spot (get-argument))
(set-box! spot 4.0)
(unless (= (get-spot (get-argument)) 4.0) (error "expected 4.0, but got the stored result"))
