;; The R7RS, SRFI and Alate forms that the programs use, on Chez Scheme's native facilities.
(import (except (chezscheme) define-record-type make-hash-table sort)
        (prefix (only (chezscheme) define-record-type) chez:))

(define-syntax define-record-type
  (syntax-rules ()
    ((_ name (constructor argument ...) predicate field ...)
     (define-record-fields (name constructor predicate) () field ...))))

(define-syntax define-record-fields
  (syntax-rules ()
    ((_ names (done ...))
     (chez:define-record-type names (nongenerative) (sealed #t) (fields done ...)))
    ((_ names (done ...) (field getter) rest ...)
     (define-record-fields names (done ... (immutable field getter)) rest ...))
    ((_ names (done ...) (field getter setter) rest ...)
     (define-record-fields names (done ... (mutable field getter setter)) rest ...))))

(define-syntax match
  (syntax-rules ()
    ((_ value) (error 'match "no clause matches" value))
    ((_ value (pattern body) clause ...)
     (let ((fail (lambda () (match value clause ...))))
       (match-pattern value pattern body (fail))))))

(define-syntax match-pattern
  (syntax-rules (quote ?)
    ((_ value () success failure) (if (null? value) success failure))
    ((_ value (quote datum) success failure) (if (eq? value 'datum) success failure))
    ((_ value (? predicate) success failure) (if (predicate value) success failure))
    ((_ value (first . rest) success failure)
     (if (pair? value)
         (let ((head (car value)) (tail (cdr value)))
           (match-pattern head first (match-pattern tail rest success failure) failure))
         failure))
    ((_ value name success failure) (let ((name value)) success))))

(define (make-f64vector length fill)
  (assert (eqv? fill 0.0))
  (make-bytevector (* 8 length) 0))
(define (f64vector-ref vector index) (bytevector-ieee-double-native-ref vector (fx* 8 index)))
(define (f64vector-set! vector index value)
  (bytevector-ieee-double-native-set! vector (fx* 8 index) value))

(define (make-hash-table same?)
  (if (eq? same? eqv?) (make-eqv-hashtable) (make-hashtable string-hash same?)))
(alias hash-table-ref/default hashtable-ref)
(alias hash-table-set! hashtable-set!)
(alias hash-table-update!/default hashtable-update!)
(alias arithmetic-shift bitwise-arithmetic-shift)

(define (fold combine state items)
  (if (null? items) state (fold combine (combine (car items) state) (cdr items))))

(define (sort sequence less?) ((if (vector? sequence) vector-sort list-sort) less? sequence))

(define (dataset-put! name value) (putprop name 'dataset value))
(define (dataset-ref name) (getprop name 'dataset))

(define (get-seconds)
  (let ((now (current-time 'time-monotonic)))
    (+ (time-second now) (/ (time-nanosecond now) 1e9))))
