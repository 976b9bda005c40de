;; Bytevector loads and stores.
(define (count-primes limit)
  (let ((composite (make-bytevector limit 0)))
    (let loop ((candidate 2) (prime-count 0))
      (cond ((>= candidate limit) prime-count)
            ((= (bytevector-u8-ref composite candidate) 1) (loop (+ candidate 1) prime-count))
            (else
             (do ((multiple (* candidate candidate) (+ multiple candidate))) ((>= multiple limit))
               (bytevector-u8-set! composite multiple 1))
             (loop (+ candidate 1) (+ prime-count 1)))))))

(define (run-kernel round-count) (apply + (map count-primes (make-list round-count 500000))))
