;; Factorials, Fibonacci numbers and a harmonic sum of rationals.
(define (compute-factorial n) (if (= n 0) 1 (* n (compute-factorial (- n 1)))))

(define (compute-fibonacci n)
  (do ((index 0 (+ index 1)) (current 0 next) (next 1 (+ current next))) ((= index n) current)))

(define (sum-harmonic n) (if (= n 0) 0 (+ (/ 1 n) (sum-harmonic (- n 1)))))

(define (run-kernel round-count)
  (do ((index 0 (+ index 1))
       (total 0 (modulo (+ total (compute-factorial (+ 500 index)) (compute-fibonacci 3000)
                           (numerator (sum-harmonic 100)))
                        1000000007)))
      ((= index round-count) total)))
