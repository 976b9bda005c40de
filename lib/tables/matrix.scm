;;; Linear algebra. A matrix is a list or vector of rows, and a row is a list, vector or f64vector.
;;; A result uses the same containers as the first argument. The loops are in Scheme around the
;;; `dot-product` kernel, so that a large problem is preempted like any other code.

(define (%sequence? value) (or (vector? value) (f64vector? value) (list? value)))

(define (%get-row-length row) (if (vector? row) (vector-length row) (f64vector-length row)))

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

;; Converts `row`, a vector or f64vector, to the type of the sequence `prototype`.
(define (%convert-row-like prototype row)
  (cond ((f64vector? prototype) (if (vector? row) (vector->f64vector row) row))
        ((vector? prototype) (if (vector? row) row (f64vector->vector row)))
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

;; Unboxes a row that has a float, which lets `dot-product` read it in place.
(define (%pack-inexact-row row)
  (if (and (vector? row) (vector-any inexact? row)) (vector->f64vector row) row))

;; Returns the transpose of `matrix`.
(define (matrix-transpose matrix)
  (%convert-matrix-like matrix (%transpose-rows (%get-matrix-rows 'matrix-transpose matrix))))

;; Returns the product of the matrix `left` and `right`, which is a matrix or one sequence of
;; numbers. A matrix is a list or vector of rows. The product of exact matrices is exact.
(define (matrix-multiply left right)
  (let* ((left-rows (vector-map %pack-inexact-row (%get-matrix-rows 'matrix-multiply left)))
         (inner-size (%get-row-length (vector-ref left-rows 0)))
         (right-rows (%sequence->vector 'matrix-multiply right))
         (multiply-rows (lambda (rows operand)
                          (vector-map (lambda (row) (dot-product row operand)) rows))))
    (unless (and (= inner-size (vector-length right-rows)) (> inner-size 0))
      (error (format "matrix-multiply: left has ~a columns, but right has ~a rows"
                     inner-size (vector-length right-rows))))
    (if (%sequence? (vector-ref right-rows 0))
        (let ((columns (vector-map %pack-inexact-row
                                   (%transpose-rows (%get-matrix-rows 'matrix-multiply right)))))
          (%convert-matrix-like
           left (vector-map (lambda (row) (multiply-rows columns row)) left-rows)))
        (%convert-row-like right (multiply-rows left-rows (%pack-inexact-row right-rows))))))

;; Returns the sample covariance matrix of `series`: a list or vector with one sequence of
;; observations per variable, or a table with one numeric column per variable.
(define (covariance-matrix series)
  (let* ((series (if (%table? series) (list->vector (%table-columns series)) series))
         (deviations (vector-map (lambda (row) (%subtract-mean 'covariance-matrix row))
                                 (%get-matrix-rows 'covariance-matrix series)))
         (size (vector-length deviations))
         (divisor (- (f64vector-length (vector-ref deviations 0)) 1))
         (result (vector-tabulate (lambda (index) (make-f64vector size)) size)))
    (do ((row 0 (+ row 1))) ((>= row size) (%convert-matrix-like series result))
      (do ((column 0 (+ column 1))) ((> column row))
        (let ((covariance
               (/ (dot-product (vector-ref deviations row) (vector-ref deviations column))
                  divisor)))
          (f64vector-set! (vector-ref result row) column covariance)
          (f64vector-set! (vector-ref result column) row covariance))))))

(define (%check-symmetric rows)
  (let ((size (vector-length rows))
        (get-element (lambda (row column) (%get-row-element (vector-ref rows row) column))))
    (unless (= size (%get-row-length (vector-ref rows 0)))
      (error (format "cholesky: expected a square matrix, got ~a rows and ~a columns"
                     size (%get-row-length (vector-ref rows 0)))))
    (do ((row 0 (+ row 1))) ((>= row size))
      (do ((column 0 (+ column 1))) ((>= column row))
        (unless (<= (abs (- (get-element row column) (get-element column row)))
                    (* 1e-9 (sqrt (abs (* (get-element row row) (get-element column column))))))
          (error (format "cholesky: the matrix is not symmetric at row ~a, column ~a:" row column)
                 (get-element row column)
                 (get-element column row)))))))

;; Returns the lower-triangular matrix L for which L times its transpose is `matrix`. Raises unless
;; `matrix` is symmetric and positive definite.
(define (cholesky matrix)
  (let* ((rows (%get-matrix-rows 'cholesky matrix))
         (size (begin (%check-symmetric rows) (vector-length rows)))
         (factor (vector-tabulate (lambda (index) (make-f64vector size)) size)))
    (do ((row 0 (+ row 1))) ((>= row size) (%convert-matrix-like matrix factor))
      (do ((column 0 (+ column 1))) ((> column row))
        (let* ((target (vector-ref factor row))
               (pivot-row (vector-ref factor column))
               (residual (- (%get-row-element (vector-ref rows row) column)
                            (%dot-product-prefix target pivot-row column))))
          (f64vector-set!
           target
           column
           (cond ((< column row) (/ residual (f64vector-ref pivot-row column)))
                 ((> residual 0) (sqrt residual))
                 (else (error (format "cholesky: the matrix is not positive definite; pivot ~a is"
                                      row)
                              residual)))))))))
