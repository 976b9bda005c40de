;; docs/shared-cells.md: the reads of a caller's test do not count after a store of a literal, also
;; if the process reads the cell again.
;; case: severity=2
(define control? (get-environment-variable "CASE_CONTROL"))
(define (check-equal expected actual)
  (unless (equal? expected actual) (error "expected and actual differ:" expected actual)))
(define total 0)
(define (sum-range count)
  (set! total 0)
  (parallel-map (lambda (index) (set! total (+ total index))) (iota count))
  total)
(define (sum-after-self-test)
  (unless (= (sum-range 3) 3) (error "the self-test failed"))
  (list (sum-range 4) (sum-range 5)))
(define (sum-without-test)
  (sum-range 3)
  (list (sum-range 4) (sum-range 5)))
(check-equal '(6 10) (if control? (sum-without-test) (sum-after-self-test)))
