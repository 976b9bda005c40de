;; The market data and the pricer of the benchmark. reference.py computes the same quantities.

(define-record-type position
  (make-position kind strike expiry volatility quantity)
  position?
  (kind position-kind)
  (strike position-strike)
  (expiry position-expiry)
  (volatility position-volatility)
  (quantity position-quantity))

(define-record-type digital
  (make-digital strike expiry volatility payout)
  digital?
  (strike digital-strike)
  (expiry digital-expiry)
  (volatility digital-volatility)
  (payout digital-payout))

;; `cash-flows` is a list of (time . amount).
(define-record-type bond
  (make-bond cash-flows quantity)
  bond?
  (cash-flows bond-cash-flows)
  (quantity bond-quantity))

;; The market on one day. `quotes` is an alist with the keys spot and yield, and `volatility-curve`
;; a list of (expiry . volatility-scale) in order of expiry.
(define-record-type snapshot
  (make-snapshot day quotes volatility-curve)
  snapshot?
  (day snapshot-day)
  (quotes snapshot-quotes)
  (volatility-curve snapshot-volatility-curve))

;; One underlying: a vector of positions, and the historical days both as f64vectors of spots and
;; volatility scales and as a list of snapshots.
(define-record-type shard
  (make-shard index positions spots volatility-scales snapshots)
  shard?
  (index shard-index)
  (positions shard-positions)
  (spots shard-spots)
  (volatility-scales shard-volatility-scales)
  (snapshots shard-snapshots))

(define current-spot 100.0)
(define historical-day-count 500)
;; Shards share this many histories, which lets reference.py net their positions.
(define history-count 42)
(define hash-modulus 2147483647)

(define (hash-integers seed index)
  (let* ((linear (remainder (+ (* seed 1000003) (* index 48271) 11) hash-modulus))
         (squared (remainder (+ (* linear linear) seed) hash-modulus)))
    (remainder (+ (* squared squared) index) hash-modulus)))

(define (draw-uniform seed index)
  (/ (+ (hash-integers seed index) 0.5) hash-modulus))

(define (draw-normal seed index)
  (* (sqrt (* -2.0 (log (draw-uniform seed (* 2 index)))))
     (cos (* 6.283185307179586 (draw-uniform seed (+ (* 2 index) 1))))))

(define (draw-spot seed scenario)
  (* current-spot (exp (* 0.02 (draw-normal seed (* 2 scenario))))))

(define (draw-volatility-scale seed scenario)
  (exp (* 0.05 (draw-normal seed (+ (* 2 scenario) 1)))))

(define (create-snapshot day spot volatility-scale)
  (make-snapshot day
                 (list (cons 'yield (* 0.03 volatility-scale)) (cons 'spot spot))
                 (map (lambda (expiry) (cons expiry (expt volatility-scale (- 2.0 expiry))))
                      '(0.25 0.5 0.75 1.0))))

(define current-snapshot (create-snapshot 'today current-spot 1.0))

(define (find-snapshot shard day)
  (find (lambda (snapshot) (eqv? (snapshot-day snapshot) day)) (shard-snapshots shard)))

;; A position holds one of the underlying's 128 listed contracts. With `mixed?`, one contract in
;; eight is a digital option and one is a bond.
(define (generate-position seed index mixed?)
  (let* ((bits (hash-integers (+ seed 500000) index))
         (contract (remainder bits 128))
         (strike (+ 85.0 (* 2.0 (quotient contract 8))))
         (expiry (* 0.25 (+ 1 (remainder (quotient contract 2) 4))))
         (volatility (+ 0.15 (* 0.01 (remainder (+ contract seed) 21))))
         (quantity (- (remainder (quotient bits 128) 200) 79.5)))
    (case (and mixed? (remainder contract 8))
      ((6) (make-digital strike expiry volatility (* 10.0 quantity)))
      ((7) (make-bond '((0.5 . 2.0) (1.0 . 2.0) (1.5 . 2.0) (2.0 . 102.0)) quantity))
      (else (make-position (if (even? contract) 'call 'put) strike expiry volatility quantity)))))

;; The second half of a shard's positions mixes instrument types.
(define (generate-shard index position-count)
  (let ((positions (make-vector position-count #f))
        (history (remainder index history-count)))
    (do ((offset 0 (+ offset 1)))
        ((= offset position-count))
      (vector-set! positions offset
                   (generate-position index offset (>= offset (quotient position-count 2)))))
    (make-shard index
                positions
                (f64vector-tabulate (lambda (day) (draw-spot history day)) historical-day-count)
                (f64vector-tabulate (lambda (day) (draw-volatility-scale history day))
                                    historical-day-count)
                (map (lambda (day)
                       (create-snapshot day (draw-spot history day) (draw-volatility-scale history day)))
                     (iota historical-day-count)))))

;; Abramowitz and Stegun, formula 26.2.17.
(define (compute-normal-cdf x)
  (let* ((t (/ 1.0 (+ 1.0 (* 0.2316419 (abs x)))))
         (high-terms (+ 1.781477937 (* t (+ -1.821255978 (* t 1.330274429)))))
         (polynomial (* t (+ 0.319381530 (* t (+ -0.356563782 (* t high-terms))))))
         (tail (* 0.3989422804014327 (exp (* -0.5 x x)) polynomial)))
    (if (< x 0.0) tail (- 1.0 tail))))

;; The driver redefines this procedure before one job in five (skew.py).
(define (compute-volatility-skew moneyness)
  (- 1.0 (* 0.1 moneyness)))

(define (price-option position spot volatility-scale)
  (let* ((strike (position-strike position))
         (expiry (position-expiry position))
         (moneyness (log (/ spot strike)))
         (deviation (* (position-volatility position) (compute-volatility-skew moneyness)
                       volatility-scale (sqrt expiry)))
         (d1 (+ (/ (+ moneyness (* 0.03 expiry)) deviation) (* 0.5 deviation)))
         (discounted-strike (* strike (exp (* -0.03 expiry))))
         (call-price (- (* spot (compute-normal-cdf d1))
                        (* discounted-strike (compute-normal-cdf (- d1 deviation))))))
    (if (eq? (position-kind position) 'call)
        call-price
        (+ (- call-price spot) discounted-strike))))

(define (price-option-position position spot volatility-scale)
  (* (position-quantity position) (price-option position spot volatility-scale)))

(define (price-digital digital spot volatility-scale)
  (let* ((expiry (digital-expiry digital))
         (moneyness (log (/ spot (digital-strike digital))))
         (deviation (* (digital-volatility digital) (compute-volatility-skew moneyness)
                       volatility-scale (sqrt expiry))))
    (* (digital-payout digital)
       (exp (* -0.03 expiry))
       (compute-normal-cdf (- (/ (+ moneyness (* 0.03 expiry)) deviation) (* 0.5 deviation))))))

(define (price-bond bond yield)
  (* (bond-quantity bond)
     (fold (lambda (cash-flow total) (+ total (* (cdr cash-flow) (exp (- (* yield (car cash-flow)))))))
           0.0
           (bond-cash-flows bond))))

(define (price-any-position position spot volatility-scale)
  (cond ((position? position) (price-option-position position spot volatility-scale))
        ((digital? position) (price-digital position spot volatility-scale))
        (else (price-bond position (* 0.03 volatility-scale)))))

(define (price-position-in-snapshot position snapshot)
  (define (get-quote name) (cdr (assq name (snapshot-quotes snapshot))))
  (define (get-volatility-scale expiry)
    (cdr (find (lambda (point) (>= (car point) expiry)) (snapshot-volatility-curve snapshot))))
  (cond ((position? position)
         (price-option-position position (get-quote 'spot)
                                (get-volatility-scale (position-expiry position))))
        ((digital? position)
         (price-digital position (get-quote 'spot) (get-volatility-scale (digital-expiry position))))
        (else (price-bond position (get-quote 'yield)))))
