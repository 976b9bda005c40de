;; Tasks read an assigned setting, and count each finished position in a shared variable.

(define current-volatility #f)
(define finished-count 0)

(define (revalue-with-progress spots positions)
  (sum-vectors (map (lambda (position)
                      (let ((profits (revalue-positions spots (list position) current-volatility)))
                        (set! finished-count (+ finished-count 1))
                        profits))
                    positions)))

(define (compute-profits volatility)
  (set! current-volatility volatility)
  (set! finished-count 0)
  (let ((profits (dataset-map revalue-with-progress dataset-names sub-books)))
    (unless (= finished-count (length book))
      (error "finished-count differs from the length of the book" finished-count))
    (sum-vectors profits)))
