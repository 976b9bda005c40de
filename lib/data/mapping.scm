;;; The higher-order procedures of R7RS on lists, vectors and strings.

;; Steps the variables as `do` does until `finished?`, and returns the list of each `element` for
;; which `keep?` holds. It mutates nothing, so a continuation can re-enter it. Recursion would
;; allocate less, but takes seven times as long once the stack overflows into the heap.
(define-syntax %collect-list
  (syntax-rules ()
    ((_ ((variable initial step) ...) finished? (element expression) keep?)
     (let loop ((variable initial) ... (reversed '()))
       (if finished?
           (reverse reversed)
           (let ((element expression))
             (loop step ... (if keep? (cons element reversed) reversed))))))))

;; The loops of `map` and `for-each`. With a variable for each list, they can be vectorized.
(define-syntax %map-lists
  (syntax-rules ()
    ((_ procedure items ...)
     (%collect-list ((items items (cdr items)) ...)
                    (or (%end-of-list? map items) ...)
                    (result (procedure (car items) ...))
                    #t))))

(define-syntax %visit-lists
  (syntax-rules ()
    ((_ procedure items ...)
     (let loop ((items items) ...)
       (unless (or (%end-of-list? for-each items) ...)
         (procedure (car items) ...)
         (loop (cdr items) ...))))))

;; Applies `procedure` to corresponding elements of the lists, from left to right, and returns the
;; list of results. Stops at the end of the shortest list.
(define map
  (case-lambda
    ((procedure items) (%map-lists procedure items))
    ((procedure left right) (%map-lists procedure left right))
    ((procedure first second third) (%map-lists procedure first second third))
    ((procedure first second third fourth) (%map-lists procedure first second third fourth))
    ((procedure first second third fourth fifth)
     (%map-lists procedure first second third fourth fifth))
    ((procedure items . lists)
     (let loop ((lists (cons items lists)))
       (let ((heads (%get-cars lists '())))
         (if heads
             (let ((head (apply procedure heads)))
               (cons head (loop (%get-cdrs lists))))
             '()))))))

;; Calls `procedure` on corresponding elements of the lists, from left to right, for its effect.
(define for-each
  (case-lambda
    ((procedure items) (%visit-lists procedure items))
    ((procedure left right) (%visit-lists procedure left right))
    ((procedure first second third) (%visit-lists procedure first second third))
    ((procedure first second third fourth) (%visit-lists procedure first second third fourth))
    ((procedure first second third fourth fifth)
     (%visit-lists procedure first second third fourth fifth))
    ((procedure items . lists)
     (let loop ((lists (cons items lists)))
       (let ((heads (%get-cars lists '())))
         (when heads
           (apply procedure heads)
           (loop (%get-cdrs lists))))))))

;; Returns the first tail of `items` whose car equals `item`, or #f. `same?` defaults to `equal?`.
(define member
  (case-lambda
    ((item items) (%member item items))
    ((item items same?) (find-tail (lambda (element) (same? item element)) items))))

;; Returns the first pair of `alist` whose car equals `key`, or #f. `same?` defaults to `equal?`.
(define assoc
  (case-lambda
    ((key alist) (%assoc key alist))
    ((key alist same?) (find (lambda (entry) (same? key (car entry))) alist))))

(define (%get-shortest-length vectors)
  (fold (lambda (vector shortest) (min shortest (vector-length vector)))
        (vector-length (car vectors))
        (cdr vectors)))

(define (%get-elements-at vectors index)
  (map (lambda (vector) (vector-ref vector index)) vectors))

;; Returns a vector of `length` elements, where element i is `(procedure i)`.
(define (vector-tabulate procedure length)
  ;; `next-index` counts the stores into `result`. It differs from `index` only when a continuation
  ;; re-enters the loop, which must then leave the vector that it returned earlier unchanged.
  (let loop ((result (make-vector length #f)) (next-index (vector 0)) (index 0))
    (if (< index length)
        (let ((element (procedure index)))
          (if (eq? (vector-ref next-index 0) index)
              (begin
                (vector-set! result index element)
                (vector-set! next-index 0 (+ index 1))
                (loop result next-index (+ index 1)))
              (let ((copy (vector-copy result)))
                (vector-set! copy index element)
                (loop copy (vector (+ index 1)) (+ index 1)))))
        result)))

;; Applies `procedure` to corresponding elements of the vectors and returns the vector of results.
(define vector-map
  (case-lambda
    ((procedure vector)
     (vector-tabulate (lambda (index) (procedure (vector-ref vector index)))
                      (vector-length vector)))
    ((procedure left right)
     (vector-tabulate (lambda (index) (procedure (vector-ref left index) (vector-ref right index)))
                      (min (vector-length left) (vector-length right))))
    ((procedure vector . others)
     (let ((vectors (cons vector others)))
       (vector-tabulate (lambda (index) (apply procedure (%get-elements-at vectors index)))
                        (%get-shortest-length vectors))))))

;; Calls `procedure` on corresponding elements of the vectors, from left to right, for its effect.
(define vector-for-each
  (case-lambda
    ((procedure vector)
     (let ((end (vector-length vector)))
       (do ((index 0 (+ index 1))) ((>= index end))
         (procedure (vector-ref vector index)))))
    ((procedure left right)
     (let ((end (min (vector-length left) (vector-length right))))
       (do ((index 0 (+ index 1))) ((>= index end))
         (procedure (vector-ref left index) (vector-ref right index)))))
    ((procedure vector . others)
     (let* ((vectors (cons vector others)) (end (%get-shortest-length vectors)))
       (do ((index 0 (+ index 1))) ((>= index end))
         (apply procedure (%get-elements-at vectors index)))))))

;; Applies `procedure` to corresponding characters of the strings and returns the string of results.
(define string-map
  (case-lambda
    ((procedure string) (list->string (map procedure (string->list string))))
    ((procedure string . others)
     (list->string (apply map procedure (map string->list (cons string others)))))))

;; Calls `procedure` on corresponding characters of the strings, from left to right.
(define string-for-each
  (case-lambda
    ((procedure string)
     (let ((end (string-length string)))
       (do ((index 0 (+ index 1))) ((>= index end))
         (procedure (string-ref string index)))))
    ((procedure string . others)
     (apply for-each procedure (map string->list (cons string others))))))

;; Returns the index of the first character of `string` that is, or satisfies, `pattern`; else #f.
(define (string-index string pattern #!optional (start 0) (end (string-length string)))
  (%check-range 'string-index start end (string-length string))
  (let loop ((index start))
    (and (< index end)
         (let ((char (string-ref string index)))
           (if (if (char? pattern) (eqv? char pattern) (pattern char))
               index
               (loop (+ index 1)))))))

;; Returns an f64vector of `length` elements, where element i is `(procedure i)`.
(define (f64vector-tabulate procedure length)
  (let ((result (make-f64vector length)))
    (do ((index 0 (+ index 1))) ((>= index length) result)
      (f64vector-set! result index (procedure index)))))

;; Applies `procedure` to corresponding elements of one or two f64vectors; returns an f64vector.
(define f64vector-map
  (case-lambda
    ((procedure vector)
     (f64vector-tabulate (lambda (index) (procedure (f64vector-ref vector index)))
                         (f64vector-length vector)))
    ((procedure left right)
     (f64vector-tabulate
      (lambda (index) (procedure (f64vector-ref left index) (f64vector-ref right index)))
      (min (f64vector-length left) (f64vector-length right))))))

;; Calls `procedure` on each element of the f64vector `vector`, from left to right.
(define (f64vector-for-each procedure vector)
  (let ((end (f64vector-length vector)))
    (do ((index 0 (+ index 1))) ((>= index end))
      (procedure (f64vector-ref vector index)))))

;; Folds `(combine state element)` over the f64vector `vector` from the left, from `initial`.
(define (f64vector-fold combine initial vector)
  (let ((end (f64vector-length vector)))
    (do ((index 0 (+ index 1))
         (state initial (combine state (f64vector-ref vector index))))
        ((>= index end) state))))
