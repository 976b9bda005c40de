;;; SRFI 133: the vector procedures that R7RS lacks.

;; Stores `(procedure index seed ...)` at `count` indexes from `index`, `step` apart.
(define (%unfold-into-vector! procedure vector index count step seeds)
  (let loop ((index index) (count count) (seeds seeds))
    (when (> count 0)
      (if (null? seeds)
          (begin
            (vector-set! vector index (procedure index))
            (loop (+ index step) (- count 1) seeds))
          (receive (element . seeds) (apply procedure index seeds)
            (vector-set! vector index element)
            (loop (+ index step) (- count 1) seeds))))))

;; Fills [`start`, `end`) of `vector` from the left. `(procedure index seed ...)` returns an element
;; and the next seeds.
(define (vector-unfold! procedure vector start end . seeds)
  (%check-range 'vector-unfold! start end (vector-length vector))
  (%unfold-into-vector! procedure vector start (- end start) 1 seeds))

;; As `vector-unfold!`, but from the right.
(define (vector-unfold-right! procedure vector start end . seeds)
  (%check-range 'vector-unfold-right! start end (vector-length vector))
  (%unfold-into-vector! procedure vector (- end 1) (- end start) -1 seeds))

;; Returns a vector of `length` elements. `(procedure index seed ...)` returns an element and the
;; next seeds.
(define (vector-unfold procedure length . seeds)
  (let ((result (make-vector length)))
    (%unfold-into-vector! procedure result 0 length 1 seeds)
    result))

;; As `vector-unfold`, but from the right.
(define (vector-unfold-right procedure length . seeds)
  (let ((result (make-vector length)))
    (%unfold-into-vector! procedure result (- length 1) length -1 seeds)
    result))

;; Returns a copy of `vector`, or of its range [start, end), in reverse order.
(define (vector-reverse-copy vector #!optional (start 0) (end (vector-length vector)))
  (let ((result (vector-copy vector start end)))
    (vector-reverse! result)
    result))

;; Appends ranges of vectors. The arguments are triples: vector, start, end.
(define (vector-append-subvectors . arguments)
  (vector-concatenate
   (unfold null? (lambda (rest) (apply vector-copy (take rest 3))) cdddr arguments)))

;; Returns #t if `vector` has no elements.
(define (vector-empty? vector) (= (vector-length vector) 0))

;; Returns #t if the vectors have the same length and corresponding elements satisfy `same?`.
(define (vector= same? . vectors)
  (%every-adjacent? (lambda (left right)
                      (and (= (vector-length left) (vector-length right))
                           (vector-every same? left right)))
                    vectors))

;; Folds `(combine state element ...)` over the vectors from the left, starting from `initial`.
(define vector-fold
  (case-lambda
    ((combine initial vector)
     (let ((end (vector-length vector)))
       (do ((index 0 (+ index 1))
            (state initial (combine state (vector-ref vector index))))
           ((>= index end) state))))
    ((combine initial left right)
     (let ((end (min (vector-length left) (vector-length right))))
       (do ((index 0 (+ index 1))
            (state initial (combine state (vector-ref left index) (vector-ref right index))))
           ((>= index end) state))))
    ((combine initial vector . others)
     (let* ((vectors (cons vector others)) (end (%get-shortest-length vectors)))
       (do ((index 0 (+ index 1))
            (state initial (apply combine state (%get-elements-at vectors index))))
           ((>= index end) state))))))

;; Folds `(combine state element ...)` over the vectors from the right, starting from `initial`.
(define (vector-fold-right combine initial vector . others)
  (let ((vectors (cons vector others)))
    (do ((index (- (%get-shortest-length vectors) 1) (- index 1))
         (state initial (if (null? others)
                            (combine state (vector-ref vector index))
                            (apply combine state (%get-elements-at vectors index)))))
        ((< index 0) state))))

;; Applies `procedure` to the elements at `index` of `vector` and of the list of vectors `others`.
(define-syntax %apply-at-index
  (syntax-rules ()
    ((_ procedure vector others index)
     (if (null? others)
         (procedure (vector-ref vector index))
         (apply procedure (vector-ref vector index) (%get-elements-at others index))))))

;; As `vector-map`, but stores the results into `vector`.
(define (vector-map! procedure vector . others)
  (let ((end (%get-shortest-length (cons vector others))))
    (do ((index 0 (+ index 1))) ((>= index end))
      (vector-set! vector index (%apply-at-index procedure vector others index)))))

;; Returns the number of indexes at which the elements of the vectors satisfy `predicate`.
(define (vector-count predicate vector . others)
  (let ((end (%get-shortest-length (cons vector others))))
    (do ((index 0 (+ index 1))
         (total 0 (if (%apply-at-index predicate vector others index) (+ total 1) total)))
        ((>= index end) total))))

;; Returns the vector of the successive states of `(vector-fold combine initial vector)`.
(define (vector-cumulate combine initial vector)
  (let* ((end (vector-length vector)) (result (make-vector end)))
    (let loop ((index 0) (state initial))
      (if (< index end)
          (let ((state (combine state (vector-ref vector index))))
            (vector-set! result index state)
            (loop (+ index 1) state))
          result))))

(define (%find-vector-index predicate vector others expected from-right?)
  (let ((end (%get-shortest-length (cons vector others))) (step (if from-right? -1 1)))
    (let loop ((index (if from-right? (- end 1) 0)))
      (cond ((or (< index 0) (>= index end)) #f)
            ((eq? (not (%apply-at-index predicate vector others index)) (not expected)) index)
            (else (loop (+ index step)))))))

;; Returns the first index at which the elements of the vectors satisfy `predicate`, or #f.
(define (vector-index predicate vector . others)
  (%find-vector-index predicate vector others #t #f))

;; Returns the last index at which the elements of the vectors satisfy `predicate`, or #f.
(define (vector-index-right predicate vector . others)
  (%find-vector-index predicate vector others #t #t))

;; Returns the first index at which the elements of the vectors fail `predicate`, or #f.
(define (vector-skip predicate vector . others)
  (%find-vector-index predicate vector others #f #f))

;; Returns the last index at which the elements of the vectors fail `predicate`, or #f.
(define (vector-skip-right predicate vector . others)
  (%find-vector-index predicate vector others #f #t))

;; Returns an index of the sorted `vector` at which `(compare element value)` is zero, or #f.
;; `compare` returns a negative number if the element is less than `value`.
(define (vector-binary-search vector value compare)
  (let loop ((low 0) (high (vector-length vector)))
    (and (< low high)
         (let* ((middle (quotient (+ low high) 2))
                (order (compare (vector-ref vector middle) value)))
           (cond ((< order 0) (loop (+ middle 1) high))
                 ((> order 0) (loop low middle))
                 (else middle))))))

;; Returns the first true result of `predicate` on corresponding elements of the vectors, or #f.
(define (vector-any predicate vector . others)
  (let ((end (%get-shortest-length (cons vector others))))
    (let loop ((index 0))
      (and (< index end)
           (or (%apply-at-index predicate vector others index) (loop (+ index 1)))))))

;; Returns #f if `predicate` fails on some corresponding elements of the vectors; otherwise its last
;; result, or #t if a vector is empty.
(define (vector-every predicate vector . others)
  (let ((end (%get-shortest-length (cons vector others))))
    (let loop ((index 0) (result #t))
      (if (and result (< index end))
          (loop (+ index 1) (%apply-at-index predicate vector others index))
          result))))

;; Returns two values: a vector with the elements that satisfy `predicate` before the others, and
;; the number that satisfy it.
(define (vector-partition predicate vector)
  (receive (accepted rejected) (partition predicate (vector->list vector))
    (values (list->vector (append accepted rejected)) (length accepted))))

;; Exchanges the elements of `vector` at the indexes `left` and `right`.
(define (vector-swap! vector left right)
  (let ((element (vector-ref vector left)))
    (vector-set! vector left (vector-ref vector right))
    (vector-set! vector right element)))

;; Reverses `vector`, or its range [start, end), in place.
(define (vector-reverse! vector #!optional (start 0) (end (vector-length vector)))
  (%check-range 'vector-reverse! start end (vector-length vector))
  (do ((left start (+ left 1)) (right (- end 1) (- right 1))) ((>= left right))
    (vector-swap! vector left right)))

;; As `vector-copy!`, but stores the elements in reverse order.
(define (vector-reverse-copy! target offset vector
                              #!optional (start 0) (end (vector-length vector)))
  (vector-copy! target offset (vector-reverse-copy vector start end)))

;; Returns the elements of `vector`, or of its range [start, end), as a list in reverse order.
(define (reverse-vector->list vector #!optional (start 0) (end (vector-length vector)))
  (reverse (vector->list vector start end)))

;; Returns the elements of `items` as a vector in reverse order.
(define (reverse-list->vector items) (list->vector (reverse items)))
