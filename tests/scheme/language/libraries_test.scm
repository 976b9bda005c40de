(load "tests/scheme/check.scm")

(define-library (test counter)
  (export (rename increment! next!) total twice make-point)
  (import (scheme base))
  (begin
    (define-record-type point (make-point) point?)
    (define total 0)
    (define (increment!) (set! total (+ total 1)) total)
    (define (call-twice thunk) (thunk) (thunk))
    (define-syntax twice (syntax-rules () ((_ body) (call-twice (lambda () body)))))))

(import (prefix (except (test counter) twice) counter:)
        (rename (only (test counter) twice) (twice repeat)))

(define (call-twice thunk) 'shadowed)
(define total 100)
(check-equal (repeat (counter:next!)) 2)
(check-equal (list counter:total total) '(2 100))
(check-equal (await (async (lambda () (counter:next!)))) 3)
(check-equal counter:total 3)

(define-record-type point (make-point) point?)
(check-equal (point? (counter:make-point)) #f)

(check-error-message (eval 'counter:twice) "unbound variable")
(check-error-message (eval '(import (test missing))) "unknown library: (test missing)")
(check-error-message (eval '(import (only (scheme base) iota))) "does not have this name: iota")
(check-error-message (eval '(define-library (test incomplete) (export absent))) "not defined: absent")
(check-error-message (eval '(define-library (test closed) (import (scheme base)) (begin (iota 1))))
                     "unbound variable")

(check-equal (eval '((case-lambda ((value) (format "~a" value))) 1)
                   (environment '(srfi 9) '(srfi 16) '(srfi 28)))
             "1")

(define-library (test orders)
  (export make-order)
  (import (scheme base))
  (begin (define-record-type order (make-order size) order? (size order-size))))
(import (prefix (test orders) library:))
(define-record-type order (make-order size) order? (size order-size))
(check-error-message (order-size (library:make-order 1)) "order of the library (test orders)")
