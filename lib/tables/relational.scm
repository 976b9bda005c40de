;;; Joins, aggregates and pivots of tables.

(define (%convert-key-names caller keys)
  (cond ((symbol? keys) (list keys))
        ((and (pair? keys) (list? keys)) keys)
        (else (%raise-argument-error caller "a column name or a non-empty list of them" keys))))

;; Returns a table with a row for each pair of rows of `left` and `right` that agree in `keys`, a
;; column name or a list of them. If `kind` is 'left instead of 'inner, it also has the unmatched
;; rows of `left`, with #f in the other columns. A key that is #f, "" or NaN matches nothing. Key
;; columns of different types, such as numbers and strings, raise.
(define (table-join left right keys #!optional (kind 'inner))
  (unless (memq kind '(inner left)) (%raise-argument-error 'table-join "inner or left" kind))
  (let* ((keys (%convert-key-names 'table-join keys))
         (added-names (remove (lambda (name) (memq name keys)) (table-column-names right)))
         (duplicates (filter (lambda (name) (memq name added-names)) (table-column-names left))))
    (unless (null? duplicates)
      (error "table-join: both tables have these columns, which are not keys:" duplicates))
    (let ((rows (%match-rows (%table-columns (apply table-select left keys))
                             (%table-columns (apply table-select right keys))
                             (eq? kind 'left))))
      (make-table
       (append (table->alist (%gather-rows left (car rows)))
               (table->alist (%gather-rows (apply table-select right added-names) (cdr rows))))))))

;; Returns a table with a row for each distinct value of `keys`, a column name or a list of them.
;; Each of `aggregates` is a list (result-name procedure column-name ...); `procedure` receives a
;; vector of the group's values for each column name.
(define (table-aggregate table keys . aggregates)
  (let* ((key-table (apply table-select table (%convert-key-names 'table-aggregate keys)))
         (grouping (%assign-group-indexes (%table-columns key-table))))
    (define (compute-column aggregate)
      (unless (and (list? aggregate) (>= (length aggregate) 3) (procedure? (cadr aggregate)))
        (%raise-argument-error
         'table-aggregate "a list (result-name procedure column-name ...)" aggregate))
      (cons (car aggregate)
            (apply vector-map
                   (cadr aggregate)
                   (map (lambda (name) (%split-by-group (table-column table name) grouping))
                        (cddr aggregate)))))
    (make-table (append (table->alist (%gather-rows key-table (cdr grouping)))
                        (map compute-column aggregates)))))

;; Returns `labels` with one label for "" and #f. If `missing` is taken, it prints as `(missing)`.
(define (%merge-missing-labels labels)
  (let ((missing-label (and (vector-any (lambda (label) (member label '("missing" missing))) labels)
                            '(missing))))
    (vector-map (lambda (label) (if (member label '(#f "")) missing-label label)) labels)))

;; As `table-aggregate`, but the missing values of the first key are one.
(define (%aggregate-pivot-cells table keys aggregate)
  (let ((labels (%merge-missing-labels (table-column table (car keys))))
        (value-column (table-column table (caddr aggregate))))
    (table-aggregate (make-table `((,(car keys) . ,labels)
                                   (%input . ,value-column)
                                   ,@(table->alist (apply table-select table (cdr keys)))))
                     keys
                     (list (car aggregate) (cadr aggregate) '%input))))

;; Returns a table with a row for each distinct value of `keys` and a column for each distinct value
;; of the column `column-key`. A cell is `procedure` of the vector of its values in the column
;; `value-name`, or #f if it has none.
(define (table-pivot table keys column-key value-name procedure)
  (let* ((keys (%convert-key-names 'table-pivot keys))
         (cells (%aggregate-pivot-cells table
                                        (cons column-key keys)
                                        (list '%value procedure value-name)))
         (key-table (apply table-select cells keys))
         (row-grouping (%assign-group-indexes (%table-columns key-table)))
         (labels (table-column cells column-key))
         (column-grouping (%assign-group-indexes (list labels)))
         (entries (vector-map
                   (lambda (label)
                     (cons (if (member label '(#f "")) 'missing (string->symbol (format "~a" label)))
                           (make-vector (u32vector-length (cdr row-grouping)) #f)))
                   (%gather-cells labels (cdr column-grouping))))
         (results (table-column cells '%value)))
    (do ((index 0 (+ index 1))) ((= index (vector-length results)))
      (vector-set! (cdr (vector-ref entries (u32vector-ref (car column-grouping) index)))
                   (u32vector-ref (car row-grouping) index)
                   (vector-ref results index)))
    (make-table (append (table->alist (%gather-rows key-table (cdr row-grouping)))
                        (vector->list entries)))))

;;; A job repeats its puts after an upgrade, so a sum that is accurate must keep its last bits.
(define (%compensate-sum sum compensation)
  (if (and (finite? sum) (> (abs compensation) (* 1e-10 (abs sum)))) (+ sum compensation) sum))

;; Returns the sum of a list, vector or numeric vector, from the left. It is exact if every element
;; is, and compensated if its relative error exceeds 1e-10. A missing value or NaN raises.
(define (column-sum numbers)
  (let ((numbers (%sequence->vector 'column-sum numbers)))
    (let loop ((index 0) (sum 0) (compensation 0))
      (if (= index (vector-length numbers))
          (%compensate-sum sum compensation)
          (let ((number (vector-ref numbers index)))
            (unless (and (number? number) (= number number))
              (error (format "column-sum: the value at index ~a is missing or not a number:" index)
                     number))
            (let* ((next-sum (+ sum number)) (added (- next-sum sum)))
              (loop (+ index 1)
                    next-sum
                    (+ compensation (+ (- sum (- next-sum added)) (- number added))))))))))
