;; Every NaN is the same value, whichever operation and tier made it.

(load "tests/scheme/check.scm")

(define (make-nans zero infinity nan)
  (let ((computed (/ zero zero)))
    (list computed (- computed) (- nan) (- infinity infinity) (* zero infinity) (sqrt (- infinity))
          (+ nan computed nan) (* computed nan) (abs computed) (max zero computed)
          (log (- infinity))
          (sin infinity) (round computed) (string->number "-nan.0"))))

(define (make-nan-vector zero)
  (let ((floats (make-f64vector 2 1.0)))
    (f64vector-set! floats 0 (/ zero zero))
    floats))

(define table (make-hash-table))
(hash-table-set! table +nan.0 'number)
(hash-table-set! table #f64(+nan.0 1.0) 'vector)

(do ((iteration 0 (+ iteration 1))) ((= iteration 1000))
  (for-each (lambda (nan)
              (check-true (eq? nan +nan.0))
              (check-equal (case nan ((+nan.0) (hash-table-ref table nan))) 'number))
            (make-nans 0.0 +inf.0 +nan.0))
  (let ((floats (make-nan-vector 0.0)))
    (check-equal floats #f64(+nan.0 1.0))
    (check-true (not (equal? floats #f64(+nan.0 2.0))))
    (check-equal (hash-table-ref table floats) 'vector)
    (check-equal (f64vector-ref floats 0) +nan.0)))
