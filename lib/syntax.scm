;;; Derived expression forms. The forms that bind or define are in src/compiler.

;; (and test ...) returns the first false `test`, or else the value of the last.
(define-syntax and
  (syntax-rules ()
    ((_) #t)
    ((_ test) test)
    ((_ test . tests) (if test (and . tests) #f))))

;; (or test ...) returns the first true `test`, or else #f.
(define-syntax or
  (syntax-rules ()
    ((_) #f)
    ((_ test) test)
    ((_ test . tests) (let ((value test)) (if value value (or . tests))))))

;; (when test body ...) evaluates `body` if `test` is true.
(define-syntax when
  (syntax-rules ()
    ((_ test . body) (if test (let () . body)))))

;; (unless test body ...) evaluates `body` if `test` is false.
(define-syntax unless
  (syntax-rules ()
    ((_ test . body) (if test (if #f #f) (let () . body)))))

;; (cond (test body ...) ... [(else body ...)]) evaluates the first clause whose `test` is true.
;; A clause (test => receiver) calls `receiver` with the value of `test`.
(define-syntax cond
  (syntax-rules (else =>)
    ((_) (if #f #f))
    ((_ (else . body)) (let () . body))
    ((_ (else . body) . clauses) (syntax-error "cond: else must be the last clause"))
    ((_ (test => receiver) . clauses)
     (let ((value test)) (if value (receiver value) (cond . clauses))))
    ((_ (test) . clauses) (or test (cond . clauses)))
    ((_ (test . body) . clauses) (if test (let () . body) (cond . clauses)))))

;; (case key ((datum ...) body ...) ... [(else body ...)]) evaluates the first clause that has a
;; `datum` that is eqv? to `key`.
(define-syntax case
  (syntax-rules ()
    ((_ key . clauses) (let ((value key)) (%case value . clauses)))))

(define-syntax %case
  (syntax-rules (else =>)
    ((_ key) (if #f #f))
    ((_ key (data => receiver) . clauses) (%case key (data (receiver key)) . clauses))
    ((_ key (else . body)) (let () . body))
    ((_ key ((datum ...) . body) . clauses)
     (if (or (eqv? key 'datum) ...) (let () . body) (%case key . clauses)))
    ((_ key clause . clauses)
     (syntax-error "case: expected ((datum ...) body ...) or a final else clause, got" clause))))

;; (do ((variable init [step]) ...) (test result ...) command ...) repeats `command` and `step`
;; until `test` is true.
(define-syntax do
  (syntax-rules ()
    ((_ ((variable init . step) ...) (test . results) . commands)
     (let loop ((variable init) ...)
       (if test
           (begin (if #f #f) . results)
           (begin (let () #f . commands) (loop (begin variable . step) ...)))))))

;; (receive formals expression body ...) binds the values of `expression` to `formals`.
(define-syntax receive
  (syntax-rules ()
    ((_ formals expression . body)
     (call-with-values (lambda () expression) (lambda formals . body)))))

;; (let*-values ((formals expression) ...) body ...) binds multiple values sequentially.
(define-syntax let*-values
  (syntax-rules ()
    ((_ () . body) (let () . body))
    ((_ ((formals expression) . bindings) . body)
     (receive formals expression (let*-values bindings . body)))))

;; (let-values ((formals expression) ...) body ...) binds multiple values in parallel.
(define-syntax let-values
  (syntax-rules ()
    ((_ (binding) . body) (let*-values (binding) . body))
    ((_ ((formals expression) ...) . body) (%let-values ((formals expression) ...) () () body))))

;; Replaces each formal with a temporary, so that no expression sees another binding's formals.
(define-syntax %let-values
  (syntax-rules ()
    ((_ () () renames body) (let renames . body))
    ((_ ((() expression) . bindings) temporaries renames body)
     (receive temporaries expression (%let-values bindings () renames body)))
    ((_ (((formal . formals) expression) . bindings) (temporary ...) renames body)
     (%let-values ((formals expression) . bindings) (temporary ... value)
                  ((formal value) . renames) body))
    ((_ ((formal expression) . bindings) (temporary ...) renames body)
     (%let-values ((() expression) . bindings) (temporary ... . value)
                  ((formal value) . renames) body))))

;; (assert test irritant ...) raises an error that shows `test` if it is false.
(define-syntax assert
  (syntax-rules ()
    ((_ test . irritants) (unless test (%raise-assertion-error 'test . irritants)))))

(define (%raise-assertion-error . irritants) (apply error "assertion failed:" irritants))

;; (match-lambda clause ...) returns a procedure that applies `match` to its argument.
(define-syntax match-lambda
  (syntax-rules ()
    ((_ . clauses) (lambda (value) (match value . clauses)))))

;; (match-let ((pattern expression) ...) body ...) is `let` with `match` patterns.
(define-syntax match-let
  (syntax-rules ()
    ((_ ((pattern expression)) . body) (match expression (pattern (let () . body))))
    ((_ ((pattern expression) ...) . body)
     (match-let ((#(pattern ...) (vector expression ...))) . body))))

;; (match-let* ((pattern expression) ...) body ...) is `let*` with `match` patterns.
(define-syntax match-let*
  (syntax-rules ()
    ((_ () . body) (let () . body))
    ((_ (binding . bindings) . body) (match-let (binding) (match-let* bindings . body)))))

;;; For a `match` pattern with `count` elements after its ellipsis.
(define (%longer-than? items count)
  (and (pair? items) (or (= count 0) (%longer-than? (cdr items) (- count 1)))))
