(load "tests/scheme/check.scm")

;; Fixnum boundaries
(define max-fixnum 4611686018427387903)
(define min-fixnum -4611686018427387904)
(check-equal (+ max-fixnum 1) 4611686018427387904)
(check-equal (- min-fixnum) 4611686018427387904)
(check-equal (abs min-fixnum) 4611686018427387904)
(check-equal (quotient min-fixnum -1) 4611686018427387904)
(check-equal (/ 3 min-fixnum) -3/4611686018427387904)
(check-equal (gcd min-fixnum 0) 4611686018427387904)
(check-true (eq? (- (+ max-fixnum 1) 1) max-fixnum))
(check-equal (exact -4611686018427387904.0) min-fixnum)

;; Ratios and contagion
(check-equal (list (/ 6 4) (/ 6 -3) (/ 3) (+ 1/2 1/2) (* 1/2 0.5) (- 0.0))
             '(3/2 -2 1/3 1 0.25 -0.0))
(check-equal (list (max 3 2.0) (min 1/2 1/3) (/ 1 0.0)) '(3.0 1/3 +inf.0))
(check-true (and (nan? (max 1 +nan.0)) (nan? (min +nan.0 1))))
(check-error-message (/ 1.0 0) "division by zero")
(check-error-message (modulo 1 0) "division by zero")
(check-error-message (+ 1 "2") "expected a number")
(check-error-message (< 2 1 'three) "expected a number")

;; Comparison does not round
(check-true (< 9007199254740992.0 9007199254740993 9007199254740994.0))
(check-true (< -inf.0 (- (expt 10 400)) 1/3 (expt 10 400) +inf.0))
(check-equal (list (= +nan.0 +nan.0) (<= 1 +nan.0) (>= 1/2 +nan.0) (= 1/10 0.1)) '(#f #f #f #f))

;; Rounding and integer division
(check-equal (map round '(5/2 7/2 -5/2 2.5 -0.4)) '(2 4 -2 2.0 -0.0))
(check-equal (list (floor -7/2) (ceiling -7/2) (truncate -7/2)) '(-4 -3 -3))
(check-equal (call-with-values (lambda () (floor/ -5 2)) list) '(-3 1))
(check-equal (call-with-values (lambda () (truncate/ -5.0 2)) list) '(-2.0 -1.0))
(check-equal (list (gcd) (gcd -4) (lcm 32.0 -36) (numerator 0.75) (denominator 0))
             '(0 4 288.0 3.0 1))
(check-equal (list (rationalize 3/10 1/10) (rationalize -0.3 1/10)) (list 1/3 (inexact -1/3)))

;; Powers and roots
(check-equal (list (expt 2 -2) (expt -2/3 3) (expt 0 0) (expt 2.0 3) (expt 4 1/2))
             '(1/4 -8/27 1 8.0 2.0))
(check-equal (expt -1 (+ (expt 10 30) 1)) -1)
(check-equal (list (sqrt 16) (sqrt 1/4) (sqrt 2.25) (sqrt (expt 10 40)))
             (list 4 1/2 1.5 (expt 10 20)))
(check-true (< 3.16e200 (sqrt (expt 10 401)) 3.17e200))
(check-true (< 2302.58 (log (expt 10 1000)) 2302.59))
(check-equal (list (log 1000 10) (log 8 2) (exp 0)) '(3.0 3.0 1.0))
(check-equal (call-with-values (lambda () (exact-integer-sqrt 17)) list) '(4 1))
(check-error-message (sqrt -4) "non-negative")

;; Size limits
(check-raises limit-error? (gcd (expt 3 2000000) (expt 7 1000000)))
(check-raises limit-error? (/ (expt 3 2000000) (expt 7 1000000)))
(check-raises limit-error? (expt 10 (expt 10 10)))
(check-raises limit-error? (expt 2 (expt 10 30)))
(check-raises limit-error? (arithmetic-shift 1 (expt 2 40)))
(check-raises limit-error? (string->number "#e1e999999999999"))
(check-raises limit-error? (let loop ((number 2)) (loop (* number number))))

;; Text
(check-equal (map number->string '(100.0 0.1 1e21 1.5e-8 -0.0))
             '("100.0" "0.1" "1.0e+21" "1.5e-08" "-0.0"))
(check-equal (number->string -255/16 16) "-ff/10")
(check-equal (map string->number '("#xFF" "#e1.25" "#i1/4" "#b#e11" ".5" "5."))
             '(255 5/4 0.25 3 0.5 5.0))
(check-equal (map string->number '("1e400" "-1e-400" "+INF.0" "1E2")) '(+inf.0 -0.0 +inf.0 100.0))
(check-equal (filter string->number '("" "+" "." "1/0" "1e" "1 " "#x#x1" "1/2/3" "--1" "#" "inf"))
             '())

;; SRFI 151
(check-equal (list (bitwise-and 12 -3) (bitwise-ior 1 2 4) (bitwise-xor) (bitwise-eqv 37 12))
             '(12 7 0 -42))
(check-equal (list (arithmetic-shift -1 -100) (arithmetic-shift 3 61)) (list -1 (* 3 (expt 2 61))))
(check-equal (map bit-count (list 12 -13 (- (expt 2 100) 1))) '(2 2 100))
(check-equal (map integer-length '(0 -1 255 -256 256)) '(0 0 8 8 9))
(check-equal (list (first-set-bit 40) (first-set-bit 0) (copy-bit 2 0 #t) (bit-swap 0 2 4))
             '(3 -1 4 1))
(check-equal (bit-field #b1101101010 4 9) #b10110)
(check-equal (bit-field-rotate #b0111 -1 1 4) #b1011)
(check-equal (bit-field-reverse 6 0 32) #x60000000)
(check-equal (bit-field-replace #b101010 #b010 1 4) #b100100)
(check-equal (list (bits->list 6) (bits->list -2 3) (bits #t #f #t)) '((#f #t #t) (#f #t #t) 5))
