;; Mutable copies of two datasets are separate objects, also if the datasets are equal.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define names '((positions rates) (positions credit)))
(dataset-put! (first names) (make-f64vector 3 0.0))
(dataset-put! (second names) (f64vector 0.0 0.0 (if is-control 1.0 0.0)))

(define (write-first-and-read-second copies)
  (f64vector-set! (first copies) 0 100.0)
  (f64vector-ref (second copies) 0))

(define actual
  (list (write-first-and-read-second (thaw (map dataset-ref names)))
        (write-first-and-read-second (await (async (lambda () (map dataset-ref names)))))))
(unless (equal? actual '(0.0 0.0))
  (format #t "expected: (0.0 0.0) in the second copy, after thaw and in a task result~%actual: ~s~%"
          actual)
  (exit 1))
