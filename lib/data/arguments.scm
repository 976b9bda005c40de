;;; Argument checks shared by the data procedures. They avoid `format`, which can write to a port,
;;; so that %may-have-effects? is false for their callers.

(define (%check-range caller start end limit)
  (unless (and (exact-integer? start) (exact-integer? end) (<= 0 start end limit))
    (error (%format "~a: range [~s, ~s) is not within [0, ~s]" (list caller start end limit)))))

(define (%raise-argument-error caller expected value)
  (error (%format "~a: expected ~a, but got" (list caller expected)) value))

(define (%check-count caller count)
  (unless (and (exact-integer? count) (>= count 0))
    (%raise-argument-error caller "a non-negative exact integer" count)))

;; A macro, so that the test is inline on paths such as `guard`.
(define-syntax %check-procedure
  (syntax-rules ()
    ((_ caller variable)
     (unless (procedure? variable) (%raise-argument-error caller "a procedure" variable)))))

;; As `null?`, but raises on behalf of `caller` unless `tail` is a pair or the empty list.
(define-syntax %end-of-list?
  (syntax-rules ()
    ((_ caller tail)
     (cond ((pair? tail) #f)
           ((null? tail) #t)
           (else (%raise-argument-error 'caller "a list" tail))))))
