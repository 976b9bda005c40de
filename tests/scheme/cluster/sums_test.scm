(load "tests/scheme/check.scm")

(define (sum . terms) (parallel-sum values terms))
(define (make-table same? . entries) (alist->hash-table entries same?))
(define (list-entries value)
  (if (hash-table? value)
      (map (lambda (key) (cons key (list-entries (hash-table-ref value key)))) (hash-table-keys value))
      value))

;; Numbers.
(check-equal (sum) 0)
(check-equal (parallel-sum * (iota 100) (iota 100)) 328350)
(check-equal (sum 1/3 1/6 (expt 10 30) (- (expt 10 30))) 1/2)
(check-equal (sum (expt 2 53) 1 (expt 2 53)) (+ (expt 2 54) 1))
(check-equal (sum 1 1/2 0.25) 1.75)
(check-equal (sum 1 -1 0.0) 0.0)
(check-equal (sum 1e308 1e308 1.0 -1e308 -1e308 1e-300 -1.0) 1e-300)
(check-equal (sum 1e308 1e308) +inf.0)
(check-equal (sum -inf.0 1e308 1e308) -inf.0)
(check-true (nan? (sum +inf.0 1 -inf.0)))
(check-true (nan? (sum +nan.0 1)))
(check-equal (list (sum -0.0 0 -0.0) (sum -0.0 0.0)) '(-0.0 0.0))

;; A float sum is the nearest double to the exact sum.
(let* ((rng (make-rng 5))
       (terms (list-tabulate 300 (lambda (_) (* (rng-normal! rng) (expt 2.0 (rng-integer! rng 90)))))))
  (check-equal (apply sum terms) (inexact (apply + (map exact terms)))))

;; Shapes, with exact 0 as the identity at any depth.
(check-equal (sum '(1 2.0) 0 '(3 4)) '(4 6.0))
(check-equal (sum 0 #(1 0) #(2 (1 2)) #(3 (10 20))) #(6 (11 22)))
(check-equal (sum (f64vector 1 +inf.0) 0 (f64vector 2 3)) (f64vector 3 +inf.0))
(check-equal (sum '() 0 '()) '())

;; Keys are in the order of their first occurrence, whichever task finishes first.
(check-equal (list-entries
              (parallel-sum (lambda (delay-seconds entries)
                              (sleep delay-seconds)
                              (apply make-table equal? entries))
                            '(0.05 0 0)
                            `(((b . 1) ("a" . 2))
                              (((c 1) . ,(make-table eq? '(x . 1))) (b . 2))
                              (("a" . -2) ((c 1) . ,(make-table eq? '(y . 2) '(x . 1)))))))
             '((b . 3) ("a" . 0) ((c 1) (x . 2) (y . 2))))
(check-equal (list-entries (sum (make-table string-ci=? '("usd" . 1))
                                (make-table string-ci=? '("EUR" . 5) '("USD" . 2))))
             '(("usd" . 3) ("EUR" . 5)))
(let ((key (box 0)))
  (check-equal (list-entries (sum (make-table eq? '(a . 1))
                                  (make-table eq? (cons key 1))
                                  (make-table eq? (cons key 2) '(a . 1))))
               `((a . 2) (,key . 3))))

;; Errors.
(check-error-message (sum '(1 2) '(1 2 3)) "a list of length 3")
(check-error-message (sum '(1) #(1)) "differ in shape")
(check-error-message (sum 1 -1 #(1)) "a number")
(check-error-message (sum 0.0 (f64vector 1)) "an f64vector of length 1")
(check-error-message (sum '(1) '("text")) "a result that can be added")
(check-error-message (sum '#0=#(#0#)) "circular")
(check-equal (guard (raised (#t (error-task-index raised))) (parallel-sum / '(1 1) '(1 0))) 1)

(dataset-put! '(sums 1) 10)
(dataset-put! '(sums 2) 20)
(check-equal (dataset-sum (lambda (price quantity) (f64vector (* price quantity) 1))
                          '((sums 1) (sums 2) (sums 1))
                          '(1 2 3))
             (f64vector 80 3))
