;;; SQL and Parquet files.

(define (%check-list-of caller description predicate value)
  (unless (and (list? value) (every predicate value))
    (%raise-argument-error caller description value)))

;; Runs `query`, a SELECT in DuckDB's dialect, over `tables`, an alist of symbols and tables, and
;; returns a table. Each ? in it takes the next of the list `parameters`.
(define (sql query #!optional (tables '()) (parameters '()))
  (%check-list-of 'sql
                  "an alist of symbols and tables"
                  (lambda (entry) (and (pair? entry) (symbol? (car entry)) (table? (cdr entry))))
                  tables)
  (unless (list? parameters) (%raise-argument-error 'sql "a list of parameters" parameters))
  (make-table
   (%run-query query
               (map (lambda (entry) (cons (symbol->string (car entry)) (table->alist (cdr entry))))
                    tables)
               (map (lambda (value number)
                      (cons (string->symbol (format "of parameter ~a" number)) (vector value)))
                    parameters
                    (iota (length parameters) 1)))))

(define (%read-parquet-file path names)
  (%read-parquet (string-append "read-parquet: " path)
                 (if (%client-path? path) (%read-file-bytes path) path)
                 names))

;; Returns the pair (name . value) for each directory name=value directly above the file `path`.
(define (%list-partitions path)
  (let loop ((directories (cdr (reverse (string-split path #\/)))) (partitions '()))
    (let* ((directory (if (null? directories) "" (car directories)))
           (index (string-index directory #\=)))
      (cond ((and index (positive? index))
             (loop (cdr directories)
                   (cons (cons (string-copy directory 0 index) (string-copy directory (+ index 1)))
                         partitions)))
            ((and (pair? directories) (member directory '("" "."))) (loop (cdr directories) partitions))
            (else partitions)))))

(define (%read-partitioned-file path names)
  (%read-parquet-file path (append names (%list-partitions path))))

;; Returns a value that shows the type of `column`, which is from one file, or #f if none does. In
;; a column of exact numbers, that is a ratio if there is one.
(define (%find-typical-value column)
  (let ((value (vector-any values column)))
    (or (and (exact-integer? value)
             (vector-any (lambda (cell) (and cell (not (exact-integer? cell)) cell)) column))
        value)))

;; pandas writes integers as floats if their column has a missing value.
(define (%compatible-types? left right)
  (cond ((number? left)
         (and (number? right)
              (or (exact-integer? left) (exact-integer? right) (eq? (exact? left) (exact? right)))))
        (else (and (not (number? right)) (eq? (string? left) (string? right))))))

(define (%check-column-type name paths parts)
  (fold (lambda (path part example)
          (let* ((entry (assq name part)) (value (and entry (%find-typical-value (cdr entry)))))
            (when (and value example (not (%compatible-types? (car example) value)))
              (error (format "read-parquet: the column ~a has different types: ~s in ~a and ~s in ~a"
                             name (car example) (cdr example) value path)))
            (if (and value (or (not example) (exact-integer? (car example))))
                (cons value path)
                example)))
        #f
        paths
        parts))

(define (%append-compatible-files paths parts)
  (for-each (lambda (entry) (%check-column-type (car entry) paths parts)) (car parts))
  (%append-parquet-files paths parts))

(define (%append-parquet-files paths parts)
  (let ((names (map car (car parts))))
    (for-each (lambda (path part)
                (unless (lset= eq? names (map car part))
                  (error (format "read-parquet: ~a has the columns ~a, but ~a has ~a"
                                 path (map car part) (car paths) names))))
              paths
              parts)
    (map (lambda (name)
           (cons name (vector-concatenate (map (lambda (part) (cdr (assq name part))) parts))))
         names)))

;; Reads a table from `source`, a path, a glob or a binary input port. A glob's files are read in
;; sorted order. `column-names` is a list of symbols. Decimals are exact, dates and timestamps are
;; text, and a null is #f. A directory such as day=2027-01-08 adds a column of strings.
(define (read-parquet source #!optional column-names)
  (when column-names
    (%check-list-of 'read-parquet "a list of symbols" symbol? column-names)
    (when (null? column-names) (%raise-argument-error 'read-parquet "at least one column" '())))
  (let ((names (map symbol->string (or column-names '()))))
    (make-table
     (if (string? source)
         (let* ((paths (%expand-glob source))
                (parts (map (lambda (path) (%read-partitioned-file path names)) paths)))
           (if (null? (cdr parts)) (car parts) (%append-compatible-files paths parts)))
         (%read-parquet "read-parquet" (%read-source-bytes 'read-parquet source) names)))))

(define %parquet-type-names
  '((date . "DATE") (timestamp . "TIMESTAMP_NS") (float . "DOUBLE") (string . "VARCHAR")
    (integer . "BIGINT") (boolean . "BOOLEAN")))

;; Converts the values that a column without a declared type could not have.
(define (%convert-declared-column entry type-name)
  (define (convert-cells predicate convert)
    (if (vector-any predicate (cdr entry))
        (cons (car entry)
              (vector-map (lambda (cell) (if (predicate cell) (convert cell) cell)) (cdr entry)))
        entry))
  (cond ((string=? type-name "DOUBLE")
         (convert-cells (lambda (cell) (and (number? cell) (exact? cell))) inexact))
        ((and (string=? type-name "VARCHAR")
              (vector-any (lambda (cell) (or (string? cell) (symbol? cell))) (cdr entry)))
         (convert-cells number? number->string))
        (else entry)))

(define (%convert-declared-columns columns type-names)
  (map %convert-declared-column columns type-names))

;; Writes `table` as Parquet to `destination`, a path or a binary output port. #f becomes a null,
;; except in a column of booleans. `column-types` is an alist such as '((day . date)), with the types
;; date, timestamp, integer, float, boolean and string.
(define (write-parquet table destination #!optional (column-types '()))
  (%check-table 'write-parquet table)
  (%check-list-of 'write-parquet
                  "an alist of column names and the types date, timestamp, integer, float, boolean or string"
                  (lambda (entry)
                    (and (pair? entry)
                         (memq (car entry) (%table-names table))
                         (assq (cdr entry) %parquet-type-names)))
                  column-types)
  (let ((type-names (map (lambda (name)
                           (let ((entry (assq name column-types)))
                             (if entry (cdr (assq (cdr entry) %parquet-type-names)) "")))
                         (%table-names table))))
    (%write-destination-bytes 'write-parquet
                              (let ((columns (table->alist table)))
                                (%encode-parquet (%convert-declared-columns columns type-names)
                                                 type-names))
                              destination)))
