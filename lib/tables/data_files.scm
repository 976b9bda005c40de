;;; JSON and .npy files. A value is encoded before its file is opened, so that an error in the value
;;; leaves the file unchanged.

(define (%read-source-bytes caller source)
  (cond ((string? source) (%read-file-bytes source))
        ((input-port? source) (%read-remaining-bytes source))
        (else (%raise-argument-error caller "a path or an input port" source))))

(define (%write-destination-bytes caller bytes destination)
  (define (write-blocks port)
    (%for-each-subrange (lambda (range) (write-bytevector bytes port (car range) (cdr range)))
                        (cons 0 (bytevector-length bytes))
                        %io-block-size))
  (cond ((string? destination) (call-with-port (open-binary-output-file destination) write-blocks))
        ((and (output-port? destination) (binary-port? destination)) (write-blocks destination))
        (else (%raise-argument-error caller "a path or a binary output port" destination))))

;; Reads one JSON document from `source`, a path or an input port. An object becomes an alist with
;; symbols as keys, an array a vector, null the symbol null, and {} the symbol empty-object.
;; Integers are exact.
(define (read-json source) (%read-json (%read-source-bytes 'read-json source)))

;; Writes `value` as a line of JSON to `destination`, a path or an output port. A hash table or a
;; non-empty alist with symbols as keys becomes an object, and any other list or vector an array.
(define (write-json value #!optional (destination (current-output-port)))
  (let ((bytes (%write-json value)))
    (if (textual-port? destination)
        (write-string (utf8->string bytes) destination)
        (%write-destination-bytes 'write-json bytes destination))))

;; Reads a NumPy array from `source`, a path or a binary input port. Returns a numeric vector of
;; the array's element type, nested in a vector for each further dimension.
(define (read-npy source) (%read-npy (%read-source-bytes 'read-npy source)))

;; Converts each list or vector in `rows` to an s64vector if all hold only exact integers, and
;; otherwise to an f64vector.
(define (%pack-npy-rows rows)
  (let* ((rows (map (lambda (row) (if (list? row) (list->vector row) row)) rows))
         (exact? (every (lambda (row) (and (vector? row) (vector-every exact-integer? row))) rows)))
    (map (lambda (row)
           (cond (exact? (vector->s64vector row))
                 ((vector? row) (vector->f64vector row))
                 (else row)))
         rows)))

;; Writes `array` in NumPy's .npy format to `destination`, a path or a binary output port. `array`
;; is a list, vector or numeric vector of numbers, or a list or vector of arrays of equal shape.
(define (write-npy array destination)
  (define max-dimension-count 32)
  (define (get-subarrays array) (vector->list (%sequence->vector 'write-npy array)))
  (define (nested? array)
    (and (or (pair? array) (and (vector? array) (not (vector-empty? array))))
         (not (number? (%get-first-element array)))))
  (let loop ((arrays (list array)) (shape '()))
    (if (and (nested? (car arrays)) (< (+ (length shape) 1) max-dimension-count))
        (let* ((groups (map get-subarrays arrays)) (size (length (car groups))))
          (unless (every (lambda (group) (= (length group) size)) groups)
            (error "write-npy: the subarrays differ in length on axis" (length shape)))
          (loop (concatenate groups) (cons size shape)))
        (let ((bytes (%write-npy (reverse shape) (%pack-npy-rows arrays))))
          (%write-destination-bytes 'write-npy bytes destination)))))
