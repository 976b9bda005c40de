;;; Linear algebra. A matrix is a list or vector of rows, and a row is any such sequence of numbers.
;;; A result uses the same containers as the first argument. The loops are in Scheme around
;;; kernels of bounded duration, so that a large problem is preempted like any other code.

(define (%sequence? value) (or (vector? value) (%numeric-vector? value) (list? value)))

(define (%get-row-length row)
  (cond ((vector? row) (vector-length row)) ((pair? row) (length row)) (else (f64vector-length row))))

(define (%get-row-element row index)
  (if (vector? row) (vector-ref row index) (f64vector-ref row index)))

;; Returns `matrix` as a non-empty vector of vectors or f64vectors of equal length.
(define (%get-matrix-rows caller matrix)
  (let ((rows (vector-map (lambda (row) (if (f64vector? row) row (%sequence->vector caller row)))
                          (%sequence->vector caller matrix))))
    (when (vector-empty? rows) (%raise-argument-error caller "a matrix with rows" matrix))
    (let* ((width (%get-row-length (vector-ref rows 0)))
           (index (vector-skip (lambda (row) (= (%get-row-length row) width)) rows)))
      (when index
        (error (format "~a: row ~a has ~a elements, but row 0 has ~a"
                       caller index (%get-row-length (vector-ref rows index)) width))))
    rows))

;; As %get-matrix-rows, but short lists stay lists, which %multiply-rows reads in place.
(define (%get-operand-rows caller matrix)
  (or (%collect-list-rows matrix) (%get-matrix-rows caller matrix)))

;; Converts `row`, a vector or f64vector, to the type of the sequence `prototype`.
(define (%convert-row-like prototype row)
  (cond ((f64vector? prototype) (if (vector? row) (vector->f64vector row) row))
        ((or (vector? prototype) (%numeric-vector? prototype))
         (if (vector? row) row (f64vector->vector row)))
        (else (if (vector? row) (vector->list row) (f64vector->list row)))))

(define (%get-first-element sequence)
  (if (pair? sequence) (car sequence) (%get-row-element sequence 0)))

(define (%convert-matrix-like prototype rows)
  (let ((first-row (%get-first-element prototype)))
    (%convert-row-like prototype
                       (vector-map (lambda (row) (%convert-row-like first-row row)) rows))))

(define (%transpose-rows rows)
  (vector-tabulate (lambda (index) (vector-map (lambda (row) (%get-row-element row index)) rows))
                   (%get-row-length (vector-ref rows 0))))

(define (%make-zero-rows row-count column-count)
  (vector-tabulate (lambda (index) (make-f64vector column-count 0.0)) row-count))

(define (%transpose-packed-rows rows)
  (let* ((width (f64vector-length (vector-ref rows 0))) (result (make-vector width)))
    (%for-each-subrange (lambda (columns)
                          (vector-copy! result (car columns) (%copy-matrix-columns rows columns)))
                        (cons 0 width)
                        (max 1 (min 16 (quotient 262144 (vector-length rows)))))
    result))

;; Unboxes a row that has a float, which lets `dot-product` read it in place.
(define (%pack-inexact-row row)
  (if (and (vector? row) (vector-any inexact? row)) (vector->f64vector row) row))

;; Returns the transpose of `matrix`.
(define (matrix-transpose matrix)
  (let ((rows (%get-matrix-rows 'matrix-transpose matrix)))
    (%convert-matrix-like matrix (if (vector-every f64vector? rows)
                                     (%transpose-packed-rows rows)
                                     (%transpose-rows rows)))))

;; Calls `procedure` on consecutive ranges of at most `size` indexes, which cover `range`. A range
;; is a pair (start . end).
(define (%for-each-subrange procedure range size)
  (do ((start (car range) (+ start size))) ((>= start (cdr range)))
    (procedure (cons start (min (+ start size) (cdr range))))))

;; Calls (procedure rows columns terms) on each block of a product, with the terms in order.
(define (%for-each-product-block procedure rows columns terms)
  (let ((size (%matrix-block-size)))
    (%for-each-subrange
     (lambda (rows)
       (%for-each-subrange
        (lambda (columns)
          (%for-each-subrange (lambda (terms) (procedure rows columns terms)) terms size))
        columns size))
     rows (* 2 size))))

;; Calls (procedure row column) for column <= row < size, in strips of rows, so that the accesses
;; to a matrix and to its transpose both stay in the cache.
(define (%for-each-lower-index procedure size)
  (do ((start 0 (+ start 16))) ((>= start size))
    (let ((end (min (+ start 16) size)))
      (do ((column 0 (+ column 1))) ((>= column end))
        (do ((row (max start column) (+ row 1))) ((>= row end))
          (procedure row column))))))

(define (%pack-row row) (if (vector? row) (vector->f64vector row) row))

(define (%multiply-rows rows operand)
  (let* ((count (vector-length rows)) (results (make-vector count)))
    (let loop ((start 0))
      (let ((index (%multiply-float-rows! results rows operand start)))
        (cond ((= index count) results)
              (else (vector-set! results index (dot-product (vector-ref rows index) operand))
                    (loop (+ index 1))))))))

;; Returns the product, or #f if it needs `dot-product`: to keep an element exact, or to raise for
;; a NaN operand. Such an operand makes a whole row or column of the product NaN.
(define (%multiply-inexact-matrices left right)
  (define (inexact-row? row) (or (f64vector? row) (vector-every inexact? row)))
  (let ((row-count (vector-length left))
        (column-count (%get-row-length (vector-ref right 0))))
    (and (> column-count 0)
         (or (vector-every f64vector? left) (vector-any inexact-row? right))
         (let ((left (vector-map %pack-row left))
               (right (vector-map %pack-row right))
               (result (%make-zero-rows row-count column-count)))
           (%for-each-product-block
            (lambda (rows columns terms)
              (%add-matrix-product! result left right rows columns terms))
            (cons 0 row-count) (cons 0 column-count) (cons 0 (vector-length right)))
           (and (not (vector-any (lambda (row) (nan? (f64vector-ref row 0))) result))
                (not (vector-any nan? (f64vector->vector (vector-ref result 0))))
                result)))))

(define (%multiply-matrices left right)
  (or (%multiply-inexact-matrices left right)
      (let ((columns (vector-map %pack-inexact-row (%transpose-rows right))))
        (vector-map (lambda (row) (%multiply-rows columns row)) left))))

;; `left` is from %get-operand-rows.
(define (%multiply-operand-by-matrix left right)
  (%multiply-matrices
   (vector-map (lambda (row) (if (pair? row) (%pack-inexact-row (list->vector row)) row)) left)
   right))

;; Adds `terms` of `sign` times `factor` times its transpose to `columns` of the lower triangle.
(define (%update-lower-triangle! result factor sign columns terms)
  (%for-each-product-block
   (lambda (rows columns terms) (%add-symmetric-product! result factor sign rows columns terms))
   (cons (car columns) (vector-length result)) columns terms))

;; Returns the product of the matrix `left` and `right`, which is a matrix or one sequence of
;; numbers. A matrix is a list or vector of rows. The product of exact matrices is exact.
(define (matrix-multiply left right)
  (let* ((left-rows (vector-map %pack-inexact-row (%get-operand-rows 'matrix-multiply left)))
         (inner-size (%get-row-length (vector-ref left-rows 0)))
         (right-rows (%sequence->vector 'matrix-multiply right)))
    (unless (and (= inner-size (vector-length right-rows)) (> inner-size 0))
      (error (format "matrix-multiply: left has ~a columns, but right has ~a rows"
                     inner-size (vector-length right-rows))))
    (if (%sequence? (vector-ref right-rows 0))
        (%convert-matrix-like
         left (%multiply-operand-by-matrix left-rows (%get-matrix-rows 'matrix-multiply right)))
        (%convert-row-like right (%multiply-rows left-rows (%pack-inexact-row right-rows))))))

;; Returns the sample covariance matrix of `series`: a list or vector with one sequence of
;; observations per variable, or a table with one numeric column per variable.
(define (covariance-matrix series)
  (let* ((series (if (%table? series) (list->vector (%table-columns series)) series))
         (deviations (vector-map (lambda (row) (%subtract-mean 'covariance-matrix row))
                                 (%get-matrix-rows 'covariance-matrix series)))
         (size (vector-length deviations))
         (observation-count (f64vector-length (vector-ref deviations 0)))
         (result (%make-zero-rows size size)))
    (%update-lower-triangle! result deviations 1 (cons 0 size) (cons 0 observation-count))
    (%for-each-lower-index
     (lambda (row column)
       (let ((covariance (/ (f64vector-ref (vector-ref result row) column)
                            (- observation-count 1))))
         (f64vector-set! (vector-ref result row) column covariance)
         (f64vector-set! (vector-ref result column) row covariance)))
     size)
    (%convert-matrix-like series result)))

(define (%check-square caller rows)
  (let ((column-count (%get-row-length (vector-ref rows 0))))
    (unless (= (vector-length rows) column-count)
      (error (format "~a: expected a square matrix, got ~a rows and ~a columns"
                     caller (vector-length rows) column-count)))))

(define (%check-symmetric caller rows)
  (%check-square caller rows)
  (let ((size (vector-length rows))
        (get-element (lambda (row column) (%get-row-element (vector-ref rows row) column))))
    (%for-each-lower-index
     (lambda (row column)
       (let ((lower (get-element row column))
             (upper (get-element column row)))
         (unless (or (= lower upper)
                     (= row column)
                     (<= (abs (- lower upper))
                         (* 1e-9
                            (sqrt (abs (get-element row row)))
                            (sqrt (abs (get-element column column))))))
           (error (format "~a: the matrix is not symmetric at row ~a, column ~a:"
                          caller row column)
                  lower
                  upper))))
     size)))

;; Factors the columns from `start` to `end` in place. The terms of earlier columns must have been
;; subtracted. Halving the range leaves almost all of the work to matrix products.
(define (%factor-columns! factor start end)
  (define panel-width 32)
  (cond ((> (- end start) panel-width)
         (let ((middle (+ start (* panel-width (quotient (+ (- end start) panel-width)
                                                         (* 2 panel-width))))))
           (%factor-columns! factor start middle)
           (%update-lower-triangle! factor factor -1 (cons middle end) (cons start middle))
           (%factor-columns! factor middle end)))
        ((%factor-cholesky-panel! factor (cons start end))
         => (lambda (row)
              (error (format "cholesky: the matrix is not positive definite; pivot ~a is" row)
                     (f64vector-ref (vector-ref factor row) row))))))

(define (%check-nonsingular matrix factor)
  (let* ((rows (%get-matrix-rows 'cholesky matrix))
         (get-diagonal (lambda (row) (inexact (%get-row-element (vector-ref rows row) row)))))
    (when (%singular-factor? factor (f64vector-tabulate get-diagonal (vector-length rows)))
      (error "cholesky: the matrix is not positive definite; it is singular or not finite"))))

;; Returns the lower-triangular matrix L for which L times its transpose is `matrix`. Raises unless
;; `matrix` is symmetric and positive definite.
(define (cholesky matrix)
  (let* ((rows (%get-matrix-rows 'cholesky matrix))
         (size (begin (%check-symmetric 'cholesky rows) (vector-length rows)))
         (factor (vector-map (lambda (row) (if (vector? row) (%pack-row row) (f64vector-copy row)))
                             rows)))
    (%factor-columns! factor 0 size)
    (%check-nonsingular matrix factor)
    (do ((row 0 (+ row 1))) ((>= row size) (%convert-matrix-like matrix factor))
      (f64vector-fill! (vector-ref factor row) 0.0 (+ row 1)))))

(define (%get-finite-row caller row)
  (if (and (f64vector? row)
           (let loop ((index (- (f64vector-length row) 1)))
             (or (< index 0) (and (< (abs (f64vector-ref row index)) +inf.0) (loop (- index 1))))))
      row
      (%pack-finite-numbers caller row)))

(define (%get-finite-rows caller matrix)
  (vector-map (lambda (row) (%get-finite-row caller row)) (%get-matrix-rows caller matrix)))

;; Calls `solve` on `right-side` as a matrix, and gives the solution the form of `right-side`.
(define (%solve-for-right-side caller solve rows right-side)
  (let ((elements (%sequence->vector caller right-side)))
    (if (vector-every %sequence? elements)
        (%convert-matrix-like right-side (solve rows (%get-finite-rows caller right-side)))
        (let ((column (%transpose-packed-rows (%get-finite-rows caller (vector elements)))))
          (%convert-row-like right-side
                             (vector-ref (%transpose-packed-rows (solve rows column)) 0))))))

;; Returns x for which the square `matrix` times x is `right-side`, a sequence of numbers or a
;; matrix. x has the containers of `right-side`. Raises if `matrix` is singular.
(define (linear-solve matrix right-side)
  (let ((rows (%get-finite-rows 'linear-solve matrix)))
    (%check-square 'linear-solve rows)
    (%solve-for-right-side 'linear-solve %linear-solve rows right-side)))

;; Minimizes the residual by QR decomposition.
(define (%least-squares rows right-side)
  (let ((state (%make-row-reducer rows right-side)))
    (let loop () (or (%advance-row-reducer! state rows right-side) (loop)))))

;; Returns x that minimizes the Euclidean norm of `matrix` times x minus `right-side`, a sequence of
;; numbers or a matrix. Raises if the columns of `matrix` are linearly dependent.
(define (least-squares matrix right-side)
  (let ((rows (%get-finite-rows 'least-squares matrix)))
    (%solve-for-right-side 'least-squares %least-squares rows right-side)))

(define (%start-eigen-solver caller matrix)
  (let ((rows (%get-finite-rows caller matrix)))
    (%check-symmetric caller rows)
    (%make-eigen-solver rows)))

(define (%run-solver advance! state) (do () ((advance! state))))

;; Returns two values: the eigenvalues of the symmetric `matrix` in ascending order, and a matrix
;; whose rows are the corresponding unit eigenvectors.
(define (symmetric-eigen matrix)
  (let ((state (%start-eigen-solver 'symmetric-eigen matrix)))
    (%run-solver %advance-eigen-solver! state)
    (let ((result (%symmetric-eigen state)))
      (values (%convert-row-like (%get-first-element matrix) (car result))
              (%convert-matrix-like matrix (cdr result))))))
