;; Reads price histories from a table as vendors export it.

(define (find-column-name table name)
  (let ((names (table-column-names table)))
    (if (memq name names)
        name
        (find (lambda (other) (string-ci=? (symbol->string other) (symbol->string name))) names))))

;; As `table-column`, but the header may be in another case.
(define (get-column table name)
  (table-column table (or (find-column-name table name) name)))

(define (check-positive value column row-index)
  (unless (and (real? value) (positive? value) (finite? value))
    (error (format "column ~a, data row ~a: expected a positive number, got ~s"
                   column (+ row-index 1) value)))
  (inexact value))

(define (sort-row-indexes dates less?)
  (cond ((vector-index not dates)
         => (lambda (index) (error (format "data row ~a of the prices has no date" (+ index 1))))))
  (let* ((earlier? (lambda (left right) (less? (vector-ref dates left) (vector-ref dates right))))
         (indexes (sort (iota (vector-length dates)) earlier?)))
    (pair-for-each (match-lambda
                     ((index next . _)
                      (unless (earlier? index next)
                        (error "two rows of prices have the date" (vector-ref dates index))))
                     (_ #t))
                   indexes)
    indexes))

;; Dates such as 03/04/2026 have two readings, which is harmless if both give the same order.
(define (sort-row-indexes-by-text dates)
  (define (sort-dates . order) (sort-row-indexes (apply parse-dates dates order) string<?))
  (define (try-order order) (guard (error ((error-object? error) #f)) (sort-dates order)))
  (let ((indexes (try-order 'month-first)))
    (if (and indexes (equal? indexes (try-order 'day-first))) indexes (sort-dates))))

(define (date-column-name? name)
  (let ((text (string-downcase (symbol->string name))))
    (or (member text '("day" "time" "timestamp" "datum")) (string-contains text "date"))))

;; Returns the row indexes of `prices`, oldest first. The dates are in a column with a name such as
;; `date`, or else in the first column of dates or text. A ticker such as DAY may have such a name too.
(define (list-rows-by-date prices price-columns)
  (define (has-dates? name)
    (any (lambda (order)
           (guard (error ((error-object? error) #f))
             (vector-any values (parse-dates (table-column prices name) order))))
         '(month-first day-first)))
  (let* ((has-text? (lambda (name) (vector-any string? (table-column prices name))))
         (names (remove (lambda (name) (memq (table-column prices name) price-columns))
                        (table-column-names prices)))
         (name (or (find (lambda (name) (eq? name (find-column-name prices 'date))) names)
                   (find (lambda (name) (and (date-column-name? name) (has-text? name))) names)
                   (find has-dates? names)
                   (find date-column-name? names)
                   (find has-text? names)
                   (find-column-name prices 'column-1))))
    (cond ((not name) (iota (table-row-count prices)))
          ((has-text? name) (sort-row-indexes-by-text (table-column prices name)))
          (else (sort-row-indexes (table-column prices name) <)))))

;; A column of prices has the name of its symbol, or that name joined with one of these. For a
;; portfolio of one symbol, it may have just one of these.
(define price-field-names '("Adj Close" "Close" "Close/Last" "PX_LAST" "<CLOSE>"))

(define (get-price-column prices symbol only-symbol?)
  (define (find-name text) (find-column-name prices (string->symbol text)))
  (define (find-joined-name field)
    (or (find-name (format "~a-~a" field symbol)) (find-name (format "~a-~a" symbol field))))
  (table-column prices (or (find-column-name prices symbol)
                           (any find-joined-name price-field-names)
                           (and only-symbol? (any find-name price-field-names))
                           symbol)))

;; Returns a list of prices for each of `symbols`, oldest first. The histories start on the first day
;; by which all have a price. A day with no price at all is skipped, and in any other gap a price
;; stays as it was.
(define (read-price-histories prices symbols)
  (define columns
    (map (lambda (symbol) (get-price-column prices symbol (null? (cdr symbols)))) symbols))
  (define (read-day row-index)
    (map (lambda (column symbol)
           (let ((cell (vector-ref column row-index)))
             (and cell (not (and (real? cell) (nan? cell))) (check-positive cell symbol row-index))))
         columns symbols))
  (define (add-day day days)
    (cond ((not (any values day)) days)
          ((null? days) (list day))
          (else (cons (map (lambda (price previous) (or price previous)) day (car days)) days))))
  (for-each (lambda (column symbol)
              (unless (vector-any values column) (error "there is no price for" symbol)))
            columns symbols)
  (let ((days (take-while (lambda (day) (every values day))
                          (fold add-day '() (map read-day (list-rows-by-date prices columns))))))
    (when (< (length days) 3)
      (error "expected at least 3 days with a price for each of" symbols))
    (apply map list (reverse days))))
