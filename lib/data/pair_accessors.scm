;;; Compositions of `car` and `cdr`.

;; Returns the car of the car of `pair`.
(define (caar pair) (car (car pair)))

;; Returns the car of the cdr of `pair`.
(define (cadr pair) (car (cdr pair)))

;; Returns the cdr of the car of `pair`.
(define (cdar pair) (cdr (car pair)))

;; Returns the cdr of the cdr of `pair`.
(define (cddr pair) (cdr (cdr pair)))

;; Returns the car of the car of the car of `pair`.
(define (caaar pair) (car (car (car pair))))

;; Returns the car of the car of the cdr of `pair`.
(define (caadr pair) (car (car (cdr pair))))

;; Returns the car of the cdr of the car of `pair`.
(define (cadar pair) (car (cdr (car pair))))

;; Returns the car of the cdr of the cdr of `pair`.
(define (caddr pair) (car (cdr (cdr pair))))

;; Returns the cdr of the car of the car of `pair`.
(define (cdaar pair) (cdr (car (car pair))))

;; Returns the cdr of the car of the cdr of `pair`.
(define (cdadr pair) (cdr (car (cdr pair))))

;; Returns the cdr of the cdr of the car of `pair`.
(define (cddar pair) (cdr (cdr (car pair))))

;; Returns the cdr of the cdr of the cdr of `pair`.
(define (cdddr pair) (cdr (cdr (cdr pair))))

;; Returns the car of the car of the car of the car of `pair`.
(define (caaaar pair) (car (car (car (car pair)))))

;; Returns the car of the car of the car of the cdr of `pair`.
(define (caaadr pair) (car (car (car (cdr pair)))))

;; Returns the car of the car of the cdr of the car of `pair`.
(define (caadar pair) (car (car (cdr (car pair)))))

;; Returns the car of the car of the cdr of the cdr of `pair`.
(define (caaddr pair) (car (car (cdr (cdr pair)))))

;; Returns the car of the cdr of the car of the car of `pair`.
(define (cadaar pair) (car (cdr (car (car pair)))))

;; Returns the car of the cdr of the car of the cdr of `pair`.
(define (cadadr pair) (car (cdr (car (cdr pair)))))

;; Returns the car of the cdr of the cdr of the car of `pair`.
(define (caddar pair) (car (cdr (cdr (car pair)))))

;; Returns the car of the cdr of the cdr of the cdr of `pair`.
(define (cadddr pair) (car (cdr (cdr (cdr pair)))))

;; Returns the cdr of the car of the car of the car of `pair`.
(define (cdaaar pair) (cdr (car (car (car pair)))))

;; Returns the cdr of the car of the car of the cdr of `pair`.
(define (cdaadr pair) (cdr (car (car (cdr pair)))))

;; Returns the cdr of the car of the cdr of the car of `pair`.
(define (cdadar pair) (cdr (car (cdr (car pair)))))

;; Returns the cdr of the car of the cdr of the cdr of `pair`.
(define (cdaddr pair) (cdr (car (cdr (cdr pair)))))

;; Returns the cdr of the cdr of the car of the car of `pair`.
(define (cddaar pair) (cdr (cdr (car (car pair)))))

;; Returns the cdr of the cdr of the car of the cdr of `pair`.
(define (cddadr pair) (cdr (cdr (car (cdr pair)))))

;; Returns the cdr of the cdr of the cdr of the car of `pair`.
(define (cdddar pair) (cdr (cdr (cdr (car pair)))))

;; Returns the cdr of the cdr of the cdr of the cdr of `pair`.
(define (cddddr pair) (cdr (cdr (cdr (cdr pair)))))
