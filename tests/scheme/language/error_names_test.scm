(load "tests/scheme/check.scm")

(define-syntax check-message-prefix
  (syntax-rules ()
    ((_ expression prefix)
     (let ((message (guard (raised (#t (error-object-message raised))) expression "no error")))
       (check-equal (string-pad-right message (string-length prefix)) prefix)))))

(check-message-prefix (vector-map car 1) "vector-map: expected a vector")
(check-message-prefix (vector-map + #(1) #(1) 1) "vector-map: expected a vector")
(check-message-prefix (job-result "missing") "job-result: ")
(check-message-prefix (rows->table '(a a) '((1 2))) "rows->table: duplicate column name")
(check-message-prefix (read-json "/nonexistent") "read-json: cannot open")

;; An error in a callback keeps its own message.
(check-message-prefix (vector-map car #(1)) "car: ")
(check-message-prefix (vector-map (lambda (x) (vector-length x)) #(1)) "vector-length: ")
(check-message-prefix (vector-map (lambda (x) (error "car: custom")) #(1)) "car: custom")
(check-message-prefix (for-each error '("custom")) "custom")
(check-message-prefix (find-root car 0 1) "car: ")
(check-message-prefix (find-root (lambda (x) (error "custom")) 0 1) "custom")
(check-message-prefix (find-root (lambda (x) (apply error "custom" x '())) 0 1) "custom")
(check-message-prefix (find-root (lambda (x) (vector-map - x)) 0 1) "vector-map: ")

;; Native code gives the same message.
(define (negate-elements elements) (vector-map - elements))
(do ((count 0 (+ count 1))) ((= count 20000)) (negate-elements #(1 2)))
(check-message-prefix (negate-elements 1) "vector-map: expected a vector")

(define choose-clause (case-lambda ((a) 1) ((a b) 2) ((a b c d . rest) 4)))
(check-message-prefix (choose-clause) "choose-clause expects 1 to 2 arguments or at least 4")
(check-message-prefix (vector-map) "vector-map expects at least 2 arguments, but got 0")
(check-message-prefix (find-root - 0 1 2 3) "find-root: too many arguments (expected at most 4)")
