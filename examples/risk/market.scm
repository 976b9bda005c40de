;; Turns the price and portfolio tables into shards on the servers and books on the client.

(include "price_history.scm")

;; The market data of one underlying: its last price and its daily log returns.
(define-record-type shard
  (make-shard spot returns)
  shard?
  (spot shard-spot)
  (returns shard-returns))

;; The positions in one underlying, and the dataset name of its shard.
(define-record-type book
  (make-book shard-name positions)
  book?
  (shard-name book-shard-name)
  (positions book-positions))

(define (read-position portfolio row-index)
  (define (get-cell column) (vector-ref (get-column portfolio column) row-index))
  (define (get-positive-cell column) (check-positive (get-cell column) column row-index))
  (define (reject-cell column expected)
    (error (format "column ~a, data row ~a: expected ~a, got ~s"
                   column (+ row-index 1) expected (get-cell column))))
  (let ((kind (string->symbol (string-downcase (format "~a" (get-cell 'kind)))))
        (quantity (get-cell 'quantity)))
    (unless (and (real? quantity) (finite? quantity)) (reject-cell 'quantity "a number"))
    (case kind
      ((stock) (make-position kind (inexact quantity) #f #f #f))
      ((call put) (make-position kind (inexact quantity) (get-positive-cell 'strike)
                                 (get-positive-cell 'expiry) (get-positive-cell 'volatility)))
      (else (reject-cell 'kind "stock, call or put")))))

;; Publishes the list of prices `history` and returns the dataset name. A name is write-once, so it
;; includes a hash of the prices: a corrected file gets new names.
(define (publish-shard! symbol history)
  (let* ((returns (map (lambda (previous next) (log (/ next previous))) history (cdr history)))
         (name (list 'prices symbol (hash (list->f64vector history)))))
    (dataset-put! name (make-shard (last history) (list->f64vector returns)))
    name))

;; Returns one book for each underlying in the table `portfolio`, and publishes its shard.
(define (publish-books! prices portfolio)
  (let ((positions-by-symbol (make-hash-table))
        (symbols (get-column portfolio 'symbol)))
    (define (get-underlying row-index)
      (let ((symbol (string->symbol (format "~a" (vector-ref symbols row-index)))))
        (or (find-column-name prices symbol) symbol)))
    (when (vector-empty? symbols) (error "the portfolio has no positions"))
    (do ((row-index 0 (+ row-index 1)))
        ((= row-index (vector-length symbols)))
      (hash-table-update!/default positions-by-symbol
                                  (get-underlying row-index)
                                  (lambda (positions)
                                    (cons (read-position portfolio row-index) positions))
                                  '()))
    (let ((underlyings (hash-table-keys positions-by-symbol)))
      (map (lambda (symbol history positions)
             (make-book (publish-shard! symbol history) (reverse positions)))
           underlyings
           (read-price-histories prices underlyings)
           (hash-table-values positions-by-symbol)))))
