;; The best profit and the worst drawdown of moving-average strategies, over a grid of parameters.
;; Style: imperative, with `set!` in a `for-each`.

(define returns (map car input-rows))

(define (run-strategy fast-span slow-span)
  (let ((price 100.0) (fast 100.0) (slow 100.0) (position 0) (profit 0.0) (peak 0.0) (drawdown 0.0))
    (for-each (lambda (return)
                (let ((change (* price return)))
                  (set! price (+ price change))
                  (set! profit (+ profit (* position change))))
                (set! fast (+ fast (/ (- price fast) fast-span)))
                (set! slow (+ slow (/ (- price slow) slow-span)))
                (let ((target (if (> fast slow) 1 -1)))
                  (set! profit (- profit (* 0.01 (abs (- target position)))))
                  (set! position target))
                (set! peak (max peak profit))
                (set! drawdown (max drawdown (- peak profit))))
              returns)
    (cons profit drawdown)))

(define (run-kernel)
  (let ((results (append-map (lambda (fast) (map (lambda (slow) (run-strategy fast slow)) (iota 25 30 5)))
                             (iota 20 2))))
    (list (apply max (map car results)) (apply max (map cdr results)))))
