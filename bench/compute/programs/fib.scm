;; Procedure calls and fixnum arithmetic.
(define (compute-fibonacci index)
  (if (< index 2)
      index
      (+ (compute-fibonacci (- index 1)) (compute-fibonacci (- index 2)))))

(define (run-kernel index) (compute-fibonacci index))
