(load "tests/scheme/check.scm")

(define (get-expansion-error form)
  (guard (error (#t (error-object-message error))) (eval form) #f))

;; Hygiene in both directions.
(define-syntax swap!
  (syntax-rules () ((_ left right) (let ((saved left)) (set! left right) (set! right saved)))))
(check-equal (let ((saved 1) (other 2)) (swap! saved other) (list saved other)) '(2 1))
(check-equal (let ((if list) (value 5)) (or #f value)) 5)
(check-equal (let ((else #f)) (cond (else 1) (#t 2))) 2)
(check-equal (let ((x 'outer))
               (let-syntax ((get-x (syntax-rules () ((_) x))))
                 (let ((x 'inner)) (get-x))))
             'outer)

;; Each use gets its own top-level variable.
(define-syntax define-counter
  (syntax-rules ()
    ((_ name) (begin (define (name) (set! total (+ total 1)) total) (define total 0)))))
(define-counter count-left!)
(define-counter count-right!)
(count-left!)
(check-equal (list (count-left!) (count-right!)) '(2 1))

;; Ellipses.
(define-syntax rearrange
  (syntax-rules (pairs product flatten tail vector escape)
    ((_ pairs (key value ...) ...) '(((key value) ...) ...))
    ((_ product (row ...) (column ...)) '((row column ...) ...))
    ((_ flatten (item ...) ...) '(item ... ...))
    ((_ tail (first ... last . rest)) '(last rest first ...))
    ((_ vector #(item ...)) '#(0 item ...))
    ((_ escape item) '(item (... ...)))))
(check-equal (rearrange pairs (a 1 2) (b)) '(((a 1) (a 2)) ()))
(check-equal (rearrange product (a b) (1 2 3)) '((a 1 2 3) (b 1 2 3)))
(check-equal (rearrange flatten (1 2) () (3)) '(1 2 3))
(check-equal (rearrange tail (1 2 3 . 4)) '(3 4 1 2))
(check-equal (rearrange vector #(1 2)) #(0 1 2))
(check-equal (rearrange escape 1) '(1 ...))
(define-syntax define-lister
  (syntax-rules () ((_ name) (define-syntax name (syntax-rules ::: () ((_ x :::) (list x :::)))))))
(define-lister make-items)
(check-equal (make-items 1 2) '(1 2))

;; A form may use a later macro, but a redefinition affects only the forms after it.
(define (get-first-version) (version))
(define-syntax version (syntax-rules () ((_) 1)))
(define-syntax version (syntax-rules () ((_) 2)))
(check-equal (list (get-first-version) (version)) '(1 2))

;; A definition takes the name of a built-in for the whole file.
(define built-in-square square)
(define (call-later-definitions) (list (square 3) (receive 1)))
(define (square x) (+ (built-in-square x) 1))
(define (receive x) (- x))
(check-equal (call-later-definitions) '(10 -1))

(check-equal (let ((x 1) (xs '(2 3))) `(,x ,@xs #(,x ,@xs) `(,,x) . ,x))
             '(1 2 3 #(1 2 3) `(,1) . 1))
(check-equal (cond-expand ((and alate (library (srfi 1)) (not other)) 'yes) (else 'no)) 'yes)

(check-equal (get-expansion-error '(if))
             "expected (if test consequent [alternative]), but got (if)")
(check-equal (get-expansion-error '(lambda (x x) x)) "duplicate binding in one scope: x")
(check-equal (get-expansion-error '(swap! x)) "invalid use of swap!: (swap! x)")
(check-equal (get-expansion-error '(list when)) "a syntactic keyword is not a variable: when")
(check-equal (get-expansion-error '(syntax-error "bad" (1 2))) "bad (1 2)")

;; Expansions that do not end: in a loop, by nesting and by doubling.
(define-syntax diverge
  (syntax-rules (loop nest double)
    ((_ loop) (diverge loop))
    ((_ nest) (list (diverge nest)))
    ((_ double item ...) (diverge double item ... item ...))))
(for-each (lambda (form) (check-raises limit-error? (eval form)))
          '((diverge loop) (diverge nest) (diverge double 1)))
(check-error-message (eval '#0=(list 1 #0#)) "circular datum")

;; A local binding makes `...` and `_` ordinary identifiers in the macros that are in its scope.
(check-equal (let ((... 'b))
               (let-syntax ((pair (syntax-rules () ((_ head) (list head ...))))) (pair 'a)))
             '(a b))
(check-equal (let ((... #f))
               (let-syntax ((swap (syntax-rules () ((_ a ...) (list ... a))))) (swap 1 2)))
             '(2 1))
(check-equal (let ((_ #f)) (let-syntax ((same (syntax-rules () ((same _) _)))) (same 1))) 1)
(check-equal (let-syntax ((all (syntax-rules () ((_ _ item ...) (list item ...)))))
               (let ((... 1) (_ 2)) (all 0 ... _)))
             '(1 2))
(define-syntax define-lister
  (syntax-rules ()
    ((_ name) (define-syntax name (syntax-rules () ((_ item (... ...)) (list item (... ...))))))))
(check-equal (let ((... #f)) (define-lister all) (all 1 2 3)) '(1 2 3))
