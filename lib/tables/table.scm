;;; Tables: named columns of equal length. A missing value is #f.

(define-record-type table
  (%make-table names columns)
  %table?
  (names %table-names)
  (columns %table-columns))

;; Returns #t if `value` is a table.
(define (table? value) (%table? value))

(define (%check-table caller value)
  (unless (%table? value) (%raise-argument-error caller "a table" value)))

;; Returns a table. Each entry of `alist` pairs a symbol with a list, vector or numeric vector of
;; that column's values. A vector becomes the column without being copied.
(define (make-table alist)
  (for-each (lambda (entry)
              (unless (and (pair? entry) (symbol? (car entry)))
                (%raise-argument-error 'make-table "an entry (symbol . values)" entry)))
            alist)
  (let ((names (map car alist))
        (columns (map (lambda (entry) (%sequence->vector 'make-table (cdr entry))) alist))
        (seen-names (make-hash-table eq?)))
    (for-each (lambda (name column)
                (when (hash-table-exists? seen-names name)
                  (error "make-table: duplicate column name:" name))
                (hash-table-set! seen-names name #t)
                (unless (= (vector-length column) (vector-length (car columns)))
                  (error (format "make-table: column ~a has ~a rows, but column ~a has ~a"
                                 name (vector-length column)
                                 (car names) (vector-length (car columns))))))
              names
              columns)
    (%make-table names columns)))

(define (%sequence->vector caller sequence)
  (cond ((vector? sequence) sequence)
        ((f64vector? sequence) (f64vector->vector sequence))
        ((list? sequence) (list->vector sequence))
        ((%numeric-vector? sequence) (%numeric-vector->vector sequence))
        (else (%raise-argument-error caller "a list, vector or numeric vector" sequence))))

;; Returns a table with the column `names` and the given `rows`, each a list or vector.
(define (rows->table names rows)
  (let ((rows (vector-map (lambda (row) (%sequence->vector 'rows->table row))
                          (%sequence->vector 'rows->table rows)))
        (column-count (length names)))
    (vector-for-each
     (lambda (row)
       (unless (= (vector-length row) column-count)
         (%raise-argument-error 'rows->table (format "a row of ~a values" column-count) row)))
     rows)
    (make-table (map (lambda (name index)
                       (cons name (vector-map (lambda (row) (vector-ref row index)) rows)))
                     names
                     (iota column-count)))))

;; Returns the names of the columns of `table`, as a list of symbols.
(define (table-column-names table)
  (%check-table 'table-column-names table)
  (list-copy (%table-names table)))

;; Returns the number of rows in `table`.
(define (table-row-count table)
  (%check-table 'table-row-count table)
  (let ((columns (%table-columns table)))
    (if (null? columns) 0 (vector-length (car columns)))))

;; Returns the column of `table` named by the symbol `name`, as a vector that the table shares.
(define (table-column table name)
  (%check-table 'table-column table)
  (let loop ((names (%table-names table)) (columns (%table-columns table)))
    (cond ((null? names)
           (error (format "table-column: no column is named ~s; the columns are the symbols" name)
                  (%table-names table)))
          ((eq? (car names) name) (car columns))
          (else (loop (cdr names) (cdr columns))))))

;; Returns the value of `table` at the zero-based `row-index` in the column `name`.
(define (table-ref table row-index name) (vector-ref (table-column table name) row-index))

;; Returns the rows of `table` as a list of lists, each in the order of `table-column-names`.
(define (table->rows table)
  (list-tabulate (table-row-count table)
                 (lambda (index) (%get-elements-at (%table-columns table) index))))

;; Returns the columns of `table` as an alist of names and vectors, as `make-table` takes.
(define (table->alist table) (map cons (table-column-names table) (%table-columns table)))

;; Returns a table with only the columns `names` of `table`, in that order.
(define (table-select table . names)
  (make-table (map (lambda (name) (cons name (table-column table name))) names)))

;; Returns `table` with the column `name` added, or replaced if it exists. `column` is a list,
;; vector or numeric vector.
(define (table-add-column table name column)
  (let ((table (%require-table table)) (new-entry (cons name column)))
    (if (or (null? (%table-names table)) (memq name (%table-names table)))
        (make-table (%replace-entry (table->alist table) new-entry))
        (%append-column table new-entry))))

(define (%require-table value) (%check-table 'table-add-column value) value)

(define (%replace-entry alist new-entry)
  (if (null? alist)
      (list new-entry)
      (map (lambda (entry) (if (eq? (car entry) (car new-entry)) new-entry entry)) alist)))

;; The columns of `table` are valid, so `entry` is checked against only the first.
(define (%append-column table entry)
  (let* ((names (%table-names table))
         (columns (%table-columns table))
         (checked-table (make-table (list (cons (car names) (car columns)) entry))))
    (%make-table (append names (cdr (%table-names checked-table)))
                 (append columns (cdr (%table-columns checked-table))))))

(define (%gather-rows table row-indexes)
  (%make-table (%table-names table)
               (map (lambda (column) (%gather-cells column row-indexes)) (%table-columns table))))

(define (%select-rows table row-indexes) (%gather-rows table (list->u32vector row-indexes)))

;; `grouping` is a result of %assign-group-indexes.
(define (%split-by-group column grouping)
  (%split-column column (car grouping) (u32vector-length (cdr grouping))))

;; Returns a table of the first `row-count` rows of `table`, or of all if it has fewer.
(define (table-head table #!optional (row-count 10))
  (%select-rows table (iota (min row-count (table-row-count table)))))

;; Returns a table of the rows whose value in the column `name` satisfies `predicate`.
(define (table-filter table name predicate)
  (let ((column (table-column table name)))
    (%select-rows table (filter (lambda (index) (predicate (vector-ref column index)))
                                (iota (vector-length column))))))

;; Returns `table` with its rows stably sorted by `less?` on the column `name`.
(define (table-sort table name less?)
  (let ((column (table-column table name)))
    (%check-nan-order less? column)
    (%select-rows table (list-sort (lambda (left right)
                                     (less? (vector-ref column left) (vector-ref column right)))
                                   (iota (vector-length column))))))

;; Returns an alist from each distinct value in the column `name`, in order of first appearance, to
;; the table of the rows that have it.
(define (table-group-by table name)
  (let* ((keys (table-column table name)) (grouping (%assign-group-indexes (list keys))))
    (vector->list
     (apply vector-map
            (lambda (key . columns) (cons key (%make-table (%table-names table) columns)))
            (%gather-cells keys (cdr grouping))
            (map (lambda (column) (%split-by-group column grouping)) (%table-columns table))))))

;; Returns the name and the first `row-count` values of a column as strings of equal length.
(define (%format-column name column row-count)
  (let* ((cells (vector->list column 0 row-count))
         (texts (map (lambda (cell) (if cell (format "~a" cell) "")) (cons name cells)))
         (width (fold max 0 (map string-length texts)))
         (pad (if (any number? cells) string-pad string-pad-right)))
    (map (lambda (text) (pad text width)) texts)))

;; Writes the first `max-row-count` rows of `table` to `port` in aligned columns.
(define (display-table table #!optional (max-row-count 20) (port (current-output-port)))
  (let* ((row-count (table-row-count table)) (shown-count (min max-row-count row-count)))
    (unless (null? (%table-names table))
      (apply for-each
             (lambda texts (format port "~a~%" (string-trim-right (string-join texts "  "))))
             (map (lambda (name column) (%format-column name column shown-count))
                  (%table-names table)
                  (%table-columns table))))
    (when (< shown-count row-count)
      (format port "... ~a more rows~%" (- row-count shown-count)))))
