;;; Times each family of built-in procedures at three sizes, in Alate or Chez Scheme. Prints a line
;;; per case: its name, a checksum, and the nanoseconds per element at each size.

(define sizes '(2000 20000 200000))

(define (time-per-call thunk)
  (let ((start (get-seconds)))
    (let loop ((call-count 1))
      (thunk)
      (let ((elapsed (- (get-seconds) start)))
        (if (< elapsed 0.05) (loop (+ call-count 1)) (/ elapsed call-count))))))

;; `prepare` maps a permutation of [0, size) to the input, and `run` maps that to an integer.
(define (measure-case name prepare run)
  (define (make-input size)
    (prepare (map (lambda (index) (modulo (* index 7919) size)) (iota size))))
  (when (is-selected? name)
    (display (format "~a ~a" name (run (make-input (car sizes)))))
    (for-each (lambda (size)
                (let* ((input (make-input size)) (seconds (time-per-call (lambda () (run input)))))
                  (display (format " ~a" (/ (* 1e9 seconds) size)))))
              sizes)
    (newline)))

(define (sum-over procedure items) (fold-left (lambda (sum item) (+ sum (procedure item))) 0 items))
(define (make-floats numbers) (map (lambda (number) (/ number 7.0)) numbers))
(define (make-strings numbers) (map number->string numbers))
(define (make-rows numbers) (map (lambda (number) (list number 'x)) numbers))
(define (make-text numbers)
  (list->string (map (lambda (number) (integer->char (+ 97 (modulo number 26)))) numbers)))

(define (fill-and-read-table table keys)
  (for-each (lambda (key) (hash-table-set! table key 1)) keys)
  (sum-over (lambda (key) (hash-table-ref/default table key 0)) keys))

(measure-case "length" values length)
(measure-case "reverse" values (lambda (items) (car (reverse items))))
(measure-case "append" values (lambda (items) (cadr (append items items))))
(measure-case "map" values (lambda (items) (cadr (map (lambda (item) (+ item 1)) items))))
(measure-case "filter" values (lambda (items) (car (filter odd? items))))
(measure-case "assv" make-rows (lambda (rows) (if (assv -1 rows) 1 0)))
(measure-case "member-strings" make-strings (lambda (items) (if (member "x" items) 1 0)))
(measure-case "member-lists" make-rows (lambda (rows) (if (member '(1 y) rows) 1 0)))
(measure-case "short-lists" make-rows
              (lambda (rows)
                (sum-over (lambda (row) (length (memq 'x (append (reverse row) row)))) rows)))
(measure-case "equal" (lambda (numbers) (cons (make-rows numbers) (make-rows numbers)))
              (lambda (input) (if (equal? (car input) (cdr input)) 1 0)))
(measure-case "list->vector" values (lambda (items) (cadr (vector->list (list->vector items)))))
(measure-case "vector-map" list->vector
              (lambda (items) (vector-ref (vector-map (lambda (item) (+ item 1)) items) 1)))
(measure-case "vector-fill" list->vector
              (lambda (items) (vector-fill! items 1) (vector-ref items 1)))
(measure-case "sort-floats" make-floats (lambda (items) (exact (car (list-sort < items)))))
(measure-case "sort-by-key" make-rows
              (lambda (rows) (caadr (list-sort (lambda (x y) (< (car x) (car y))) rows))))
(measure-case "sort-strings" make-strings
              (lambda (items) (string->number (caddr (list-sort string<? items)))))
(measure-case "hash-fixnums" values (lambda (keys) (fill-and-read-table (make-eqv-table) keys)))
(measure-case "hash-strings" make-strings
              (lambda (keys) (fill-and-read-table (make-string-table) keys)))
(measure-case "hash-lists" make-rows (lambda (keys) (fill-and-read-table (make-equal-table) keys)))
(measure-case "hash-addresses" make-rows
              (lambda (keys) (fill-and-read-table (make-eqv-table) keys)))
(measure-case "string-append" make-strings
              (lambda (items)
                (sum-over (lambda (item) (string-length (substring (string-append item item) 0 2)))
                          items)))
(measure-case "string->list" make-text
              (lambda (text) (string-length (list->string (string->list text)))))
(measure-case "string-upcase" make-text (lambda (text) (string-length (string-upcase text))))
(measure-case "utf8" make-text (lambda (text) (string-length (utf8->string (string->utf8 text)))))
(measure-case "string->symbol" make-strings (lambda (items) (length (map string->symbol items))))
(measure-case "integer-text" values
              (lambda (items)
                (sum-over (lambda (item) (string->number (number->string item))) items)))
(measure-case "float-text" make-floats
              (lambda (items)
                (exact (round (sum-over (lambda (item) (string->number (number->string item)))
                                        items)))))
(measure-case "write" make-rows (lambda (rows) (string-length (format "~s" rows))))
(measure-case "format" values
              (lambda (items)
                (sum-over (lambda (item) (string-length (format "row ~a: ~s" item 'x))) items)))
(measure-case "bitwise" values
              (lambda (items)
                (sum-over (lambda (item) (bitwise-xor item (arithmetic-shift item 3))) items)))
(measure-case "bignums" values
              (lambda (items)
                (sum-over (lambda (item) (modulo (+ (* item 6364136223846793005) 1) 1000003))
                          items)))
(measure-case "ratios" values (lambda (items) (sum-over (lambda (item) (/ item 100)) items)))
