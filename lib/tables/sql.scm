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
;; text, and a null is #f.
(define (read-parquet source #!optional column-names)
  (when column-names
    (%check-list-of 'read-parquet "a list of symbols" symbol? column-names)
    (when (null? column-names) (%raise-argument-error 'read-parquet "at least one column" '())))
  (let ((names (map symbol->string (or column-names '()))))
    (make-table
     (if (string? source)
         (let* ((paths (%expand-glob source))
                (parts (map (lambda (path) (%read-parquet-file path names)) paths)))
           (if (null? (cdr parts)) (car parts) (%append-parquet-files paths parts)))
         (%read-parquet "read-parquet" (%read-source-bytes 'read-parquet source) names)))))

(define %parquet-type-names
  '((date . "DATE") (timestamp . "TIMESTAMP_NS") (float . "DOUBLE") (string . "VARCHAR")))

;; Writes `table` as Parquet to `destination`, a path or a binary output port. #f becomes a null,
;; except in a column of booleans. `column-types` is an alist such as '((day . date)), with the types
;; date, timestamp, float and string.
(define (write-parquet table destination #!optional (column-types '()))
  (%check-table 'write-parquet table)
  (%check-list-of 'write-parquet
                  "an alist of column names and the types date, timestamp, float or string"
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
                              (%encode-parquet (table->alist table) type-names)
                              destination)))
