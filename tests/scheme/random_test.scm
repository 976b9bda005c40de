(load "tests/scheme/check.scm")

(define (draw-list count draw!) (list-tabulate count (lambda (index) (draw!))))
(define (draw-first . key) (rng-uniform! (apply make-rng key)))

;; The first word of Philox4x64-10 for a zero key and counter is #x16554d9eca36314c.
(check-equal (draw-first 0)
             (* (bitwise-ior (arithmetic-shift #x16554d9eca36314c -11) 1) (expt 2.0 -53)))
(check-equal (draw-first 7) (draw-first 7 0))
(check-equal (length (delete-duplicates
                      (list (draw-first 1 2) (draw-first 2 1) (draw-first -1) (draw-first 'desk)
                            (draw-first 1 '(equity 1)) (draw-first 1 '(equity 2)))))
             6)
(check-error-message (make-rng 1.5) "an exact integer")

(define rng (make-rng 42))
(let ((variates (draw-list 20000 (lambda () (rng-normal! rng)))))
  (check-true (< (abs (mean variates)) 0.03))
  (check-true (< (abs (- (standard-deviation variates) 1)) 0.03)))
(check-equal (sort (delete-duplicates (draw-list 200 (lambda () (rng-integer! rng 5)))) <)
             '(0 1 2 3 4))
(let* ((bound (expt 10 40))
       (largest (apply max (draw-list 50 (lambda () (rng-integer! rng bound))))))
  (check-true (< (/ bound 2) largest bound)))
(check-error-message (rng-integer! rng 0) "a positive exact integer")
(check-raises read-only-error? (rng-uniform! (freeze rng)))

;; A generator that is sent is copied.
(send (self) rng)
(check-equal (rng-uniform! (recv)) (rng-uniform! rng))

(check-equal (normal-cdf 0) 0.5)
(check-equal (normal-cdf 1/2) (normal-cdf 0.5))
(check-true (< (abs (- (normal-quantile 99/100) 2.3263478740408408)) 1e-14))
(check-error-message (normal-quantile 99) "a probability")

;; SRFI 27
(let* ((state (random-source-state-ref default-random-source))
       (expected (list (random-real) (random-integer 1000000))))
  (random-source-state-set! default-random-source state)
  (check-equal (list (random-real) (random-integer 1000000)) expected))
(let ((source (make-random-source)))
  (check-true (and (random-source? source) (random-source? default-random-source)))
  (random-source-pseudo-randomize! source 3 4)
  (check-equal ((random-source-make-reals source)) (draw-first 3 4))
  (random-source-pseudo-randomize! source (expt 2 100) 4)
  (check-true (< -1 ((random-source-make-integers source) 10) 10))
  (random-source-randomize! source)
  (check-true (memv ((random-source-make-reals source 1/3)) '(1/3 2/3))))
(let ((parent (self)))
  (for-each (lambda (index) (spawn (lambda () (send parent (random-real))))) (iota 20))
  (check-equal (length (delete-duplicates (draw-list 20 (lambda () (recv))))) 20))

(check-equal (draw-first #x9E3779B97F4A7C15) (draw-first (+ #x9E3779B97F4A7C14 1)))
(check-equal (length (delete-duplicates (map draw-first (list 0 (expt 2 64) (- (expt 2 64)))))) 3)
