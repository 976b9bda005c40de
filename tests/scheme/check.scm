;; Assertions for the Scheme tests. A failed check raises, so the program exits with status 1.

(define-syntax check-equal
  (syntax-rules ()
    ((_ expression expected-expression)
     (let* ((actual expression) (expected expected-expression))
       (unless (equal? actual expected)
         (error "check-equal failed" 'expression 'actual: actual 'expected: expected))))))

(define-syntax check-true
  (syntax-rules ()
    ((_ expression) (unless expression (error "check-true failed" 'expression)))))

;; Checks that `expression` raises an object that satisfies `predicate`.
(define-syntax check-raises
  (syntax-rules ()
    ((_ predicate expression)
     (unless (guard (raised ((predicate raised) #t)) expression #f)
       (error "check-raises failed: nothing was raised" 'expression)))))

;; Checks that `expression` raises an error object whose message contains the string `text`.
(define-syntax check-error-message
  (syntax-rules ()
    ((_ expression text)
     (let ((message (guard (raised ((error-object? raised) (error-object-message raised)))
                      expression
                      #f)))
       (unless (and message (string-contains message text))
         (error "check-error-message failed" 'expression 'actual: message 'expected: text))))))
