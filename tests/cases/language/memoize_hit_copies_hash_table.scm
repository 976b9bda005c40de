;; The time of a hit of `memoize` does not grow with the size of an unmodified hash table.
;; case: severity=3
(define (measure-hits entry-count)
  (let ((curve (make-hash-table)) (get-rate (memoize (lambda (curve index) index))))
    (do ((index 0 (+ index 1))) ((= index entry-count))
      (hash-table-set! curve (number->string index) index))
    (let ((start-time (current-jiffy)))
      (do ((index 0 (+ index 1))) ((= index 100000) (- (current-jiffy) start-time))
        (get-rate curve (modulo index 100))))))
(define ratio
  (/ (measure-hits (if (get-environment-variable "CASE_CONTROL") 1 500)) (measure-hits 1) 1.0))
(format #t "expected: a ratio of at most 5~%actual: ~a~%" ratio)
(exit (<= ratio 5))
