;; The book and market data of every shape: 2,000 calls on `underlying-count` underlyings, and a
;; dataset of 500 scenario spots per underlying. The including program defines `underlying-count`.

(define scenario-count 500)
(define desk-count 8)
(define underlyings (iota underlying-count))

(define-record-type position
  (make-position desk underlying strike expiry quantity)
  position?
  (desk position-desk)
  (underlying position-underlying)
  (strike position-strike)
  (expiry position-expiry)
  (quantity position-quantity))

(define book
  (let ((rng (make-rng 1)))
    (list-tabulate 2000 (lambda (index)
                          (make-position (modulo index desk-count)
                                         (modulo index underlying-count)
                                         (+ 80 (* 40 (rng-uniform! rng)))
                                         (+ 0.1 (* 3 (rng-uniform! rng)))
                                         (- (rng-integer! rng 150) 50))))))

(define (simulate-spots underlying)
  (let ((rng (make-rng 2 underlying)))
    (vector-tabulate (lambda (_) (* 100 (exp (* 0.02 (rng-normal! rng))))) scenario-count)))

(define (get-dataset-name underlying) (list 'shape-spots underlying "2027-01-08"))

(define (value-position position spot volatility)
  (let* ((strike (* (position-strike position) (exp (* -0.03 (position-expiry position)))))
         (deviation (* volatility (sqrt (position-expiry position))))
         (d1 (+ (/ (log (/ spot strike)) deviation) (/ deviation 2))))
    (* (position-quantity position)
       (- (* spot (normal-cdf d1)) (* strike (normal-cdf (- d1 deviation)))))))

(define (compute-profit position spot volatility)
  (- (value-position position spot volatility) (value-position position 100.0 volatility)))

(define (add-vectors left right) (vector-map + left right))
(define (sum-vectors vectors) (fold add-vectors (make-vector scenario-count 0.0) vectors))

(define (revalue-positions spots positions volatility)
  (vector-map (lambda (spot)
                (fold (lambda (position total) (+ total (compute-profit position spot volatility)))
                      0.0 positions))
              spots))

;; Returns an alist from each key to its positions.
(define (group-positions get-key positions)
  (let ((groups (make-hash-table)))
    (for-each (lambda (position)
                (hash-table-update!/default groups (get-key position)
                                            (lambda (group) (cons position group)) '()))
              positions)
    (hash-table->alist groups)))

(define dataset-names (map get-dataset-name underlyings))
(define sub-books (map cdr (group-positions position-underlying book)))
