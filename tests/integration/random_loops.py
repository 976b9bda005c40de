"""Generates seeded Scheme programs whose loops exercise the loop compiler.

Each case runs one random loop several times, on data with progressively more irregular elements,
and prints its result or error together with all of the state that the loop could have changed.
"""

import random

PRELUDE = """
(define-record-type point (make-point x n) point? (x point-x set-point-x!) (n point-n set-point-n!))
(define-record-type span (make-span low high) span? (low span-low) (high span-high))
(define scale (make-parameter 1.5))
(define table (alist->hash-table '((0 . 0.5) (1 . 1.5) (2 . -2.5) (call . 3.0) (put . 4.0))))
(define weights '((call . 0.25) (put . 0.75)))
(define knots (f64vector -5.0 -1.0 0.0 0.5 2.0 +inf.0))
(define third 1/3)
(define irregular-floats '#(+nan.0 +inf.0 -inf.0 -0.0 0.0 1e300 1e-60 -1e-320 4.7e18))
(define irregular-values
  '#(0 -1 7 1/3 4611686018427387903 -4611686018427387904 9007199254740993 2147483648
     100000000000000000000000 +nan.0 1e-60 -0.0 2.0 none #f))
(define total 0.0)
(define work (make-f64vector 5 1.5))
(define slots (make-vector 4 0.5))
(define (halve x) (* x 0.5))
(define (split x) (values (floor x) (- x (floor x))))
(define (shift x #!optional (offset 1.0)) (+ x offset))
(define (sum-all . numbers) (fold + 0 numbers))
(define (converge x count) (if (or (= count 0) (< (abs x) 0.3)) x (converge (* x 0.6) (- count 1))))
(define (power x count) (if (= count 0) 1 (* x (power x (- count 1)))))
(define curve-xs '(-50 -1.0 0 0.5 50.0))
(define curve-ys (vector 1.0 2.5 -1 0.25 3.0))
(define ladder (iota 40 0.5 0.25))
(define keyed-table (alist->hash-table '(((0 call) . 0.5) ((1 put) . 1.5) (#(1.5 1.5) . 2.5))))
(define tally (make-hash-table))
(define counters (make-s32vector 40 0))
(define (clamp x) (max -40.0 (min 40.0 x)))
(define (count-leaves depth)
  (if (< depth 1) 1 (+ (count-leaves (- depth 1)) (count-leaves (- depth 30)))))
(define (descend depth thunk) (if (= depth 0) (thunk) (car (list (climb (- depth 1) thunk)))))
(define (climb depth thunk) (car (list (descend depth thunk))))
(define (call-opaquely thunk) (descend 20 thunk))
(define (make-counter) (let ((count 0.0)) (lambda (step) (set! count (+ count step)) count)))
(define (classify value)
  (fold (lambda (test bits) (+ bits bits (if test 1 0))) 0
        (list (number? value) (boolean? value) (list? value) (procedure? value) (integer? value)
              (vector? value) (char? value) (exact-integer? value) (point? value) (box? value))))
(define (make-terms index x)
  (case (modulo index 37)
    ((5) `((rate . ,x) (strike . 1.5)))
    ((36) `((kind . 0.5) (rate . 0.25) (strike . ,x) (rate . 2.0)))
    (else `((kind . 1.0) (strike . ,x) (rate . 0.5) (steps 0.5 ,x 2.5 -1.0)))))
(define (measure shape)
  (cond ((point? shape) (point-x shape)) (else (- (span-high shape) (span-low shape)))))

(define rows #f)
(define terms #f)
(define flat #f)
(define generators #f)
(define stateful #f)
(define octets #f)
(define shorts #f)
(define longs #f)
(define singles #f)
(define (run-case name kernel seed size)
  (do ((round 0 (+ round 1))) ((= round 8))
    (let* ((source (make-rng seed round))
           (draw-float (lambda (index) (* 2.0 (rng-normal! source))))
           (draw-index (lambda () (rng-integer! source size)))
           (draw-from (lambda (choices)
                        (vector-ref choices (rng-integer! source (vector-length choices)))))
           (xs (f64vector-tabulate draw-float (+ size 2)))
           (ys (if (= round 2) xs (f64vector-tabulate draw-float (if (= round 7) 40 (+ size 2)))))
           (ns (vector-tabulate (lambda (index) (- (rng-integer! source 40) 10)) (+ size 2)))
           (vs (vector-tabulate draw-float (+ size 2)))
           (out (if (= round 3) vs (make-vector (+ size 2) 0.0)))
           (points (vector-tabulate (lambda (index) (make-point (draw-float 0) index)) size))
           (shapes (vector-map (lambda (point) (if (< (point-x point) 1) point (make-span 1.0 2.5)))
                               points))
           (kinds (vector-tabulate (lambda (index) (draw-from '#(call put))) size))
           (functions (vector-map (lambda (x) (if (< x 1.0) (lambda (y) (* x y)) halve)) vs))
           (state (if (= round 2) (vector-ref points (draw-index)) (make-point 0.0 0)))
           (cell (box 0.0))
           (generator (make-rng seed)))
      (set! total (if (odd? round) 0 0.0))
      (set! rows (vector-tabulate (lambda (index) (f64vector-tabulate draw-float 4)) size))
      (set! flat (if (= round 3) ys (f64vector-tabulate draw-float (+ (* 3 size) 3))))
      (set! terms (vector-tabulate (lambda (index) (make-terms (* index (quotient round 3))
                                                               (draw-float 0))) size))
      (set! stateful (vector-tabulate (lambda (index) (make-counter)) size))
      (set! generators (vector-tabulate (lambda (index) (make-rng seed index)) size))
      (set! octets (list->bytevector (map (lambda (n) (modulo (* n 37) 256)) (vector->list ns))))
      (set! shorts (vector->s16vector ns))
      (set! longs (vector->s64vector ns))
      (set! singles (vector->f32vector vs))
      (when (>= round 4)
        (s64vector-set! longs (draw-index) (draw-from '#(4611686018427387904 -4611686018427387904)))
        (f32vector-set! singles (draw-index) (draw-from irregular-floats))
        (vector-set! generators (draw-index) (draw-from (vector generator
          (vector-ref generators 30) out)))
        (vector-set! rows (draw-index) (draw-from (vector xs work (vector-ref rows 30))))
        (vector-set! stateful (draw-index) (vector-ref stateful (draw-index)))
        (f64vector-set! xs (draw-index) (draw-from irregular-floats))
        (vector-set! vs (draw-index) (draw-from irregular-floats))
        (vector-set! points (draw-index) (vector-ref points (draw-index))))
      (when (>= round 5)
        (vector-set! ns (draw-index) (draw-from irregular-values))
        (vector-set! vs (draw-index) (draw-from irregular-values))
        (vector-set! terms (draw-index) (draw-from '#(() ((kind . 1.0) 5) ((strike . 1) . 2)
                                                      ((strike . 2.0) (strike . 3.0)))))
        (vector-set! functions (draw-index) (draw-from (vector abs exp car 5)))
        (vector-set! shapes (draw-index) (draw-from (vector (make-span 1 2) 'none))))
      (let ((result (guard (error (#t (list 'error (error-object-message error))))
                      (parameterize ((scale (if (= round 1) 2 1.5)))
                        (kernel size xs ys ns vs out points shapes kinds functions state cell
                                generator (if (= round 6) 3 0.75) (- round 2))))))
        (write (list name round result total xs ys out (vector-map point-x points) (point-x state)
                     (point-n state) (unbox cell) (rng-uniform! generator) work slots
                     (hash-table->alist tally) counters rows flat octets shorts longs singles
                     (vector-map (lambda (source) (and (rng? source)
                       (rng-uniform! source))) generators)
                     (vector-map (lambda (count) (count 0)) stateful)))
        (newline)))))
"""

FLOAT_LEAVES = [
    "(f64vector-ref xs i)", "(f64vector-ref xs (+ i 1))", "(f64vector-ref ys i)",
    "(f64vector-ref ys (+ i 2))", "(f64vector-ref xs (- size i))", "(f64vector-ref ys 30)",
    "(vector-ref vs i)", "(vector-ref vs (+ i 1))", "(point-x (vector-ref points i))",
    "(measure (vector-ref shapes i))", "(inexact i)", "u", "(exp u)", "(scale)", "0.5", "-2.25",
    "(rng-normal! generator)", "(rng-uniform! (make-rng 7 i))",
    "(cdr (assq 'strike (vector-ref terms i)))", "(cdr (assq 'put weights))",
    "(cdr (assq (vector-ref kinds i) weights))", "(hash-table-ref table (vector-ref kinds i))",
    "(f32vector-ref singles i)",
]
RARE_FLOAT_LEAVES = ["total", "(point-x state)", "(unbox cell)", "third", "0", "1e-200", "-0.0"]
INTEGER_LEAVES = ["i", "i", "(vector-ref ns i)", "(point-n (vector-ref points i))", "k", "3", "-7"]

# F, I, N and B stand for a float, an integer, any number and a test. `@` is a fresh float variable
# and `$` a fresh integer variable, which are in scope after `|`.
FLOAT_FORMS = [
    "(+ F F)", "(- F N)", "(* N F)", "(/ F N)", "(+ F N F)", "(* F F F)", "(- F)", "(/ F)",
    "(abs F)", "(min F N)", "(max N F)", "(sqrt (abs F))", "(exp (min F 5))", "(log (abs F))",
    "(sin N)", "(cos F)", "(atan F)", "(atan F F)", "(normal-cdf N)", "(square F)", "(floor F)",
    "(round F)", "(expt (abs F) F)", "(expt F 3)", "(inexact N)",
    "(normal-quantile (normal-cdf F))",
    "(if B F F)", "(if B F F)", "(cond (B F) (B F) (else F))", "(halve F)", "(shift F)",
    "(shift F F)", "(sum-all F F)", "(apply shift (list F F))", "(converge F 6)", "(power F 3)",
    "((vector-ref functions i) F)", "(let ((@ F)) | (* @ F))", "(or (and B F) F)",
    "(case (vector-ref kinds i) ((call) F) ((put) F) (else 0.0))",
    "(match (list F I) ((@ $) | (+ F $)))", "(call-with-values (lambda () (split F)) -)",
    "(let-values (((@ $) (if B (values F I) (values F 1)))) | (* @ $))",
    "(measure (if B (make-point F 1) (make-point F 2)))", "(measure (make-span F F))",
    "(let ((pair (cons F F))) (when B (set-car! pair F)) (- (car pair) (cdr pair)))",
    "(let* ((a (list F)) (b (list F)) (c (if B a b))) (set-car! a 1.0) (car c))",
    "(let ((@ F)) | (when B (set! @ (halve F))) @)", "(vector-ref (vector F F) 1)",
    "(do (($ 0 (+ $ 1)) (@ F | (+ (* 0.5 @) F))) ((= $ 3) @))",
    "(do ((end (modulo I 5)) ($ 0 (+ $ 1)) (@ 0 | (+ @ F))) ((>= $ end) @))",
    "(let loop ((@ F) ($ 0)) | (cond (B F) ((= $ 4) @)"
    " (B (loop @ (+ $ 1))) (else (loop F (+ $ 1)))))",
    "(let ((@ 0.0)) (do (($ 0 (+ $ 1))) ((= $ 3) @) | (set! @ (+ @ (halve F)))))",
    "(let loop ((p (make-point F 0))) (if (or (> (point-n p) 2) B) (point-x p)"
    " (loop (make-point (+ (point-x p) F) (+ (point-n p) 1)))))",
    "(let ((x F)) (do ((j 0 (+ j 1))) ((>= (f64vector-ref knots j) x) (* j x))))",
    "(fold (lambda (@ sum) | (+ sum F)) 0 '(1.0 2.5 -1.0))", "(apply + (map halve (list F F)))",
    "(f64vector-ref xs (modulo I size))", "(hash-table-ref/default table I 0.25)",
    "(let ((local (make-rng 3 i))) (when B (rng-uniform! local)) (+ F (rng-normal! local)))",
    "(f64vector-fold + 0.0 (f64vector-tabulate (lambda ($) | F) 4))",
    "(vector-ref (vector-tabulate (lambda ($) | F) 3) (modulo I 3))",
    "(let loop ((a (f64vector F F F F))) (if (or (= (f64vector-length a) 1) B) (f64vector-ref a 0)"
    " (loop (f64vector-tabulate (lambda (j) (- (f64vector-ref a (+ j 1)) (f64vector-ref a 0) F))"
    " (- (f64vector-length a) 1)))))",
    "(do ((j (modulo I 5) (- j 1)) (a (vector F F) (if B a b))"
    " (b (make-vector 2 F) (vector (vector-ref b 1) (+ (vector-ref a 0) 1.0))))"
    " ((<= j 0) (- (vector-ref a 0) (vector-ref b 1))))",
    "(let* ((a (f64vector-copy knots)) (b (f64vector-copy a))) (f64vector-fill! a F)"
    " (when B (f64vector-copy! b 0 a)) (f64vector-ref b 2))",
    "(f64vector-fold + 0 (make-f64vector (modulo I 6) F))",
    "(apply + 0.0 (list (apply + (map (lambda ($) | F) (iota (+ 2 (modulo I 9)))))))",
    "(mean (map (lambda (@) | F) (iota 9 F 0.5)))", "(last (list-tabulate 8 (lambda ($) | F)))",
    "(fold (lambda (p sum) (+ sum (* (car p) (cdr p))))"
    " 0.0 (map (lambda ($) | (cons N F)) (iota 7)))",
    "(fold - 1.0 (filter (lambda (@) | B) (f64vector->list (f64vector F F F))))",
    "(let ((a (f64vector-tabulate (lambda ($) | F) (modulo I 20)))) (dot-product a a))",
    "(do ((j 0 (+ j 1)) (a (iota 8 1.0) (map (lambda (@) | (+ @ F)) (reverse a))))"
    " ((= j 3) (list-ref a (modulo I 8))))",
    "(vector-ref (list->vector (map point-x (map (lambda (j) (vector-ref points j)) (iota 8)))) 5)",
    "(parameterize ((scale F)) (+ (scale) F))", "(apply sum-all '(1.5 2 -0.5))",
    "(cdr (assv (modulo I 9) (map (lambda ($) | (cons (modulo $ 8) F)) (iota 12))))",
    "(mean (fold (lambda (x a) (map - (append a '(0.5)) (cons x a))) '(1.0) (iota 9 F)))",
    "(do ((j (modulo I 9) (- j 1)) (p (vector-ref points i) (make-point (+ (point-x p) F) j)))"
    " ((<= j 0) (if (eq? p state) 0.5 (point-x p))))",
    "(let ((grid (make-f64vector 4 F))) (when B (f64vector-set! grid (modulo I 4) F))"
    " (+ (f64vector-ref grid 1) (f64vector-ref grid (modulo I 4))))",
    "(do (($ i (+ $ 1)) (@ 0.0 | (+ @ (f64vector-ref xs $)))) ((= $ (+ i 3)) @))",
    "(do (($ (+ i 2) (- $ 1)) (@ 0.0 | (+ @ F))) ((or (< $ i) B) (* $ @)))",
    "(do (($ 0 (+ $ 1))) ((= $ 4) (f64vector-ref work (modulo I 5))) | (f64vector-set! work $ F))",
    "(begin (f64vector-fill! work F) (when B (f64vector-set! work (modulo I 5) N)) (mean work))",
    "(do (($ 0 (+ $ 1))) ((= $ 4) (vector-ref slots 0)) |"
    " (when (or (< $ 2) B) (vector-set! slots $ F)))",
    "(cond ((assq 'rate (vector-ref terms i)) => cdr) (else F))",
    "(if (assq 'absent (vector-ref terms i)) F F)",
    "(cdr (assq 'rate (cons (cons 'strike F) (vector-ref terms i))))",
    "(let ((steps (assq 'steps (vector-ref terms i))))"
    " (or (and steps (find (lambda (@) | (> @ F)) (cdr steps))) F))",
    "(do (($ 0 (+ $ 1)) (@ 0.0 | (+ @ (cdr (or (find (lambda (entry) (and (number? (cdr entry))"
    " (> (cdr entry) F))) (vector-ref terms i)) '(none . 0.5)))))) ((= $ 6) @))",
    "(cond ((assv (modulo I 4) `((0 . ,F) (,(modulo I 3) . ,F) (2 . 0.5))) => cdr) (else F))",
    "(let* ((a (make-point F 0)) (b (make-point F 1)) (all `((put . ,a) (call . ,b) (put . ,b)))"
    " (p (cdr (assq (vector-ref kinds i) all)))) (set-point-x! p (+ (point-x p) F))"
    " (- (point-x a) (if (eq? p b) (point-x b) 1.0)))",
    "(let ((all (list (cons 0 (make-point F 0)) (cons 1 (make-point F 1))"
    " (cons 2 (make-point u 2))))) (do (($ 0 (+ $ 1))) ((= $ 5)) |"
    " (let ((p (cdr (assv (modulo I 3) all))))"
    " (set-point-x! p (- F (point-x p))))) (fold - 0.0 (map point-x (map cdr all))))",
    "(let* ((all (list (cons 0 F) (cons 1 F))) (entry (assv (modulo I 3) all)))"
    " (when entry (set-cdr! entry F)) (- (cdar all) (cdadr all)))",
    "(dot-product (vector F N 0.5) (f64vector F N F))", "(dot-product knots knots)",
    "(let ((a (make-vector (+ 2 (quotient k 4)) N))) (vector-set! a (modulo I 2) F) (mean a))",
    "(log (expt 10.0 (modulo I 5)) (if B 10 N))", "(if (infinite? N) 0.5 F)",
    "(mean (f64vector-copy xs i (+ i 2)))", "(apply max (vector->list vs (quotient i 2) (+ i 1)))",
    "(let ((a (vector-copy vs i (+ i 1 (modulo I 3))))) (vector-set! a 0 F) (median a))",
    "(inexact (vector-ref (vector-copy ns i (+ i 2)) 1))",
    "(car (drop (list F F F) (modulo I 3)))", "(car (list-tail (cons F ladder) 2))",
    "(fold - 0.0 (take (list F F F) 2))", "(last (take (iota 9 F) (+ 1 (modulo I 9))))",
    "(fold - 0.0 (append (drop (list F F) 1) (make-list 3 F) (take ladder 2)))",
    "(last (list F F))", "(fold - 0.0 (append-reverse (list F N) (list-copy (list F 1.0))))",
    "(let* ((a (list F F)) (b (list-copy a))) (set-car! (last-pair a) F) (- (cadr a) (cadr b)))",
    "(fold - 0.0 (reverse (fold (lambda (@ a) | (cons (+ (car a) F) a)) '(0.5 1.5) (iota 9 F))))",
    "(mean (fold (lambda (@ a) | (if B a (cons* F (car a) a))) (list F) (iota 9 F)))",
    "(do ((j 0 (+ j 1)) (a (list F) (cons (- (car a) F) (cons 0.5 a)))) ((= j 9)"
    " (list-ref (cons F a) (modulo I 20))))",
    "(fold - 0.0 (append-map (lambda (@) | (list F @)) (iota 9 F)))",
    "(fold (lambda (row sum) (- (fold - 0.0 row) sum)) 0.0"
    " (map (lambda ($) | (map (lambda (y) (* y F)) (iota (+ 8 (modulo $ 3)) 0.5))) (iota 9)))",
    "(do ((j (modulo I 4) (- j 1)) (m (map (lambda (x) (iota 8 x)) (iota 8 F))"
    " (map (lambda (row) (map (lambda (x y) (- x y u)) (reverse row) (last m))) m)))"
    " ((<= j 0) (list-ref (list-ref m (modulo I 8)) 3)))",
    "(mean (cdr (list-ref (map (lambda ($) | (cons $ (iota (+ $ 8) F))) (iota 8)) (modulo I 8))))",
    "(mean (concatenate (map (lambda (@) (iota 9 @)) (iota 8 F))))",
    "(last (append-reverse (list-copy (cons F (iota 9 F))) (take-right (iota 9 F) (modulo I 4))))",
    "(standard-deviation (iota (modulo I 40) F))",
    "(* F (expt -1 I) (expt I 2) (expt 2 (modulo I 9)))",
    "(mean (f64vector-copy (f64vector-tabulate (lambda ($) | F) 9) (modulo I 3)"
    " (+ 4 (modulo I 5))))",
    "(power F (modulo I 6))", "(let recur (($ (+ i 1))) | (if (= $ 0) F (/ (+ (remainder $ 3)"
    " (recur (quotient $ 3))) 3)))",
    "(mean (list F F 0.5))", "(vector-ref (list->vector (list F F 0.5)) (modulo I 3))",
    "(let* ((a (list F F)) (b (dot-product a a))) (set-car! a b) (variance (cons* F F a)))",
    "(fold - 0.0 (drop-right (list F F F) 1))",
    "(fold - 0.5 (make-list (modulo I 11) F))",
    "(fold - 0.0 (apply map - (list (list F F) (list F 1.0 2.0) (list 0.5 N))))",
    "(fold (lambda (row sum) (- (apply * row) sum)) 0.0 (zip (list F F) ladder (list N 2)))",
    "(f64vector-ref xs (max 0 (- i 1)))", "(f64vector-ref ys (min (+ i 2) (- size 1)))",
    "(vector-ref vs (max 3 (min (+ i k) (- size 9))))",
]
# Lane calls, owned objects, choices, continuations and folded recursions.
FALLBACK_FORMS = [
    "(f64vector-ref (vector-ref rows i) 2)", "(f64vector-ref (vector-ref rows (quotient i 2)) 1)",
    "(f64vector-ref flat (+ (* 3 i) 1))", "(mean (vector-ref rows i))",
    "(rng-uniform! (vector-ref generators i))", "(* 1.0 ((vector-ref stateful i) 1))",
    "(hash-table-ref/default tally (modulo i 7) 0.5)", "(* 1.0 (hash-table-size tally))",
    "(interpolate curve-xs curve-ys (clamp F))", "(interpolate curve-xs curve-ys (clamp N) 'cubic)",
    "(interpolate '(-40 40) (list F N) (clamp F))", "(interpolate curve-xs work (clamp F))",
    "(let ((x (atan F))) (find-root (lambda (y) (- (* y y y) x 2.0)) 0.0 2.0))",
    "(let ((x (atan F))) (find-root (lambda (y) (- (atan (* 9 y)) x)) -1e3 1e3 (if B 1e-6 0)))",
    "(standard-deviation (list F N 1.0))", "(quantile (f64vector F F F) 0.25)", "(median work)",
    "(variance (f64vector-copy ys i (+ i 2)))", "(variance (list-tabulate 9 (lambda ($) | F)))",
    "(car (sort (list F F 0.5) <))", "(log (abs F) 2)", "(inexact (gcd I 12))",
    "(cdar (sort (list (cons F 1.0) (cons 0.5 F)) (lambda (a b) (< (car a) (car b)))))",
    "(inexact (string-length (number->string N)))",
    "(car (linear-solve '((2 1) (1 3)) (list F 1)))",
    "(hash-table-ref/default keyed-table (list (modulo I 3) (vector-ref kinds i)) 0.0)",
    "(hash-table-ref/default tally (cons (modulo I 3) (vector-ref kinds i)) 0.5)",
    "(if (equal? (list F slots) (list F (vector 0.5 0.5 0.5 0.5))) 1.0 F)",
    "(let ((memo (make-hash-table))) (hash-table-set! memo I F) (when B (hash-table-set! memo 3 F))"
    " (hash-table-ref/default memo 3 -1.0))",
    "(call-opaquely (lambda () F))", "(call-opaquely (lambda () F))",
    "(let ((@ F)) (call-opaquely (lambda () | (set! @ (+ @ F)))) @)",
    "(let* ((a (list F)) (b (call-opaquely (lambda () (if B a (list 0.5))))))"
    " (set-car! b F) (if (eq? a b) (car a) (- (car a))))",
    "(call-opaquely (lambda () (call/cc (lambda (return) (when B (return F)) F))))",
    "(parameterize ((scale F)) (call-opaquely scale))",
    "(let ((a (make-vector 4 0))) (do (($ 0 (+ $ 1))) ((= $ 5)) | (let ((j (modulo I 4)))"
    " (vector-set! a j (+ (vector-ref a j) N)))) (inexact (vector-ref a (modulo I 4))))",
    "(let ((rows (vector-tabulate (lambda ($) | (make-f64vector 3 F)) 3)))"
    " (do (($ 0 (+ $ 1))) ((= $ 3)) | (f64vector-set! (vector-ref rows (modulo I 3)) $ F))"
    " (dot-product (vector-ref rows 0) (vector-ref rows (modulo I 3))))",
    "(let* ((a (make-point F 0)) (b (make-point F 1)) (c (vector-ref (vector a b state)"
    " (modulo I 3))))"
    " (set-point-x! c (+ (point-x a) 1.0)) (- (point-x a) (point-x b) (point-x c)))",
    "(let ((a (vector-append slots (vector F)))) (vector-fill! a F 1 3) (vector-ref a"
    " (modulo I 5)))",
    "(let ((counters (vector (make-counter) (make-counter))))"
    " (do (($ 0 (+ $ 1)) (@ 0.0 | ((vector-ref counters (modulo I 2)) F))) ((= $ 4) @)))",
    "(let ((p (and B (make-point F 1)))) (if p (point-x p) F))",
    "(let ((p (cond (B (make-span F F)) (B F) (else state)))) (if (number? p) p (measure p)))",
    "(let* ((a (make-point F 1)) (p (if B a 0.5))) (when (point? p) (set-point-x! p F))"
    " (point-x a))",
    "(let ((a (if B (list F) (vector F 1)))) (if (or B (pair? a)) (car a) (vector-ref a 0)))",
    "((if B (let ((x F) (y F)) (lambda (z) (+ x y z))) (if B halve (lambda (z) F))) F)",
    "(do (($ 0 (+ $ 1)) (best #f | (if (and best B) best (make-point F $)))) ((= $ 35)"
    " (point-x best)))",
    "(inexact (classify V))", "(guard (error (#t -1.0)) (when (> F 4.5) (raise 'high)) F)",
    "(call/cc (lambda (return) (for-each (lambda (@) | (when B (return F))) ladder) F))",
    "(call/cc (lambda (outer) (+ F (call/cc (lambda (inner) (when B (outer F)) (inner F))))))",
    "(let ((@ F)) | (dynamic-wind (lambda () (set! @ (* 2 @))) (lambda () F) (lambda ()"
    " (set! @ 1.0))))",
    "(force (delay F))", "(fold-right (lambda (@ sum) | (+ (* 0.5 sum) F)) F ladder)",
    "(let recur (($ (+ 20 (modulo I 30))) (@ F)) | (cond ((<= $ 0) @) ((="
    " (modulo $ 7) 3) (recur (- $ 1) @))"
    " (else (let ((p (cons F $))) (- (* 0.5 (recur (- $ 1) (sin @))) (car p))))))",
    "(list-ref (let recur ((rest ladder)) (if (null? rest) '() (cons (* F (car rest))"
    " (recur (cdr rest))))) (modulo I 40))", "(inexact (count-leaves (+ 25 (modulo I 9))))",
    "(do (($ 0 (+ $ 1)) (a '() | (append a (list (make-point F $)))))"
    " ((= $ 9) (fold (lambda (p sum) (+ (point-x p) (* 0.5 sum))) 0.0 a)))",
    "(let recur (($ (+ 4 (modulo i 3))) (a '(0.5 1.5))) | (if (= $ 0) (car a) (let ((b (map"
    " (lambda (x) (fold (lambda (y sum) (+ (* 0.5 sum) (* x y 0.1))) F ladder)) (cons 0.25 a))))"
    " (/ (+ (last b) (recur (- $ 1) (drop-right b 1))) 1.5))))",
    "(let* ((a (make-s32vector 3 i)) (b (s32vector-ref a 1))) (s32vector-set! a (modulo I 3) -5)"
    " (inexact (- b (s32vector-ref a 1))))",
    "(inexact (modulo (* (+ i 5) 6364136223846793005) 1009))",
    "(let ((local (make-rng 5 i))) (+ F (rng-integer! local (+ 1 (modulo I 9)))))",
]
INTEGER_FORMS = [
    "(+ I I)", "(- I I)", "(* I I)", "(- I)", "(quotient I 3)", "(remainder I 7)", "(modulo I 5)",
    "(modulo I (- k 9))", "(quotient I (+ k 1))", "(abs I)", "(min I I)", "(max I I)", "(if B I I)",
    "(exact (floor F))", "(bitwise-and I 12)", "(bitwise-xor I I)", "(arithmetic-shift I 3)",
    "(call-with-values (lambda () (floor/ I (- k 9))) -)", "(floor-quotient I 4)",
    "(rng-integer! generator 7)", "(remainder I (- k 9))", "(remainder I I)",
    "(arithmetic-shift I -2)", "(remainder (* I 40000000000000000) 1009)", "(square I)",
    "(bytevector-u8-ref octets (+ i 1))", "(s64vector-ref longs (modulo I size))",
    "(- (s16vector-length shorts) (bytevector-u8-ref octets 0))",
    "(s16vector-ref shorts i)", "(s16vector-ref shorts (+ i 1))",
    "(s16vector-ref shorts 7)", "(arithmetic-shift I (- (modulo I 80) 63))", "(bitwise-not I)",
    "(expt 2 (modulo I 63))", "(cond ((> F 0) 1) ((< F 0) -1) (else 0))", "(if (< F F) (+ k i) i)",
]
NUMBER_FORMS = ["F", "F", "I", "(/ I 365)", "(/ I I)", "(if B 0 F)", "(* I third)", "(+ N N)",
                "(* N N)", "(- N N)", "(/ N 4)", "(- N)", "(max N N)", "(abs N)"]
TEST_FORMS = [
    "(< F F)", "(< F F)", "(>= F N)", "(<= N N)", "(= N N)", "(> I I)", "(< -1 F 1)", "(even? I)",
    "(zero? N)", "(positive? F)", "(negative? N)", "(nan? F)", "(exact? N)", "(integer? N)",
    "(number? V)", "(real? (vector-ref vs i))", "(eqv? N N)",
    "(> k 0)", "(= i 77)", "(and B B)", "(or B B)", "(not B)",
    "(eq? (vector-ref kinds i) 'call)", "(point? (vector-ref shapes i))",
]
VALUE_FORMS = ["F", "F", "N", "I", "B", "(list F N)", "(and B F)", "(vector I (cons F 'a))",
               "(if B (list F) '())", "(f64vector-tabulate (lambda ($) | F) 3)", "(f64vector F N)",
               "(list-tabulate (modulo I 12) (lambda ($) | F))",
               "(list-tabulate (modulo I 12) (lambda ($) | (cons $ F)))", "(make-list 2 (list N))",
               "(reverse (fold (lambda (@ a) | (cons F a)) '(0.5) (iota 9 F)))",
               "(let* ((a (list F)) (b (fold cons a (iota 9 F)))) (list (eq? (last-pair b) a) b))",
               "(list-ref (map (lambda (@) (iota 9 @)) (iota 8 F)) (modulo I 8))",
               "(call-opaquely (lambda () (list u)))", "(list-copy ladder)",
               "(let ((shared (list F))) (list (eq? shared shared) shared))"]
STATEMENT_FORMS = [
    "(f64vector-set! ys i F)", "(f64vector-set! ys i N)", "(f64vector-set! xs i F)",
    "(f64vector-set! xs (+ i 1) F)", "(f64vector-set! ys (- size i) F)", "(vector-set! out i V)",
    "(vector-set! out (+ i 1) F)", "(f64vector-set! ys 30 (+ (f64vector-ref ys 30) F))",
    "(let ((j (modulo I 9))) (f64vector-set! ys j (+ (f64vector-ref ys j) F)))",
    "(set! total (+ total F))", "(set! total (max total F))", "(set! total F)",
    "(set-box! cell (+ (* 0.5 (unbox cell)) F))", "(set-point-x! state (+ (point-x state) F))",
    "(set-point-n! state (+ (point-n state) I))", "(set-point-x! (vector-ref points i) F)",
    "(do (($ 0 (+ $ 1))) ((= $ 3)) | S)", "(do (($ (modulo I 4) (- $ 1))) ((<= $ 0)) | S)",
    "(do (($ 0 (+ $ 1))) ((= $ 4)) | (f64vector-set! ys $ (+ (f64vector-ref ys $) F F)))",
    "(do (($ 0 (+ $ 1))) ((= $ 4)) | (when B (vector-set! out $ (- (vector-ref out $) F))))",
    "(f64vector-set! (if B work ys) 1 F)", "(let ((ys work) (i (modulo i 3))) S)",
    "(f64vector-set! xs (+ i k) F)", "(f64vector-set! xs (* i k) F)",
    "(hash-table-update!/default tally (modulo I 5) (lambda (x) (+ x F)) 0.0)",
    "(hash-table-set! tally I F)",
    "(hash-table-update!/default tally (list (modulo I 3) (vector-ref kinds i))"
    " (lambda (x) (+ x F)) 0.0)",
    "(hash-table-update! tally (cons (modulo I 3) (vector-ref kinds i)) (lambda (x) (- x F))"
    " (lambda () F))",
    "(let ((key (list (modulo I 4) N))) (hash-table-set! tally key F) (when B (set-car! key 9)))",
    "(let ((key (list (modulo I 4)))) (hash-table-set! tally key F) (vector-set! out i key))",
    "(do (($ 0 (+ $ 1)) (@ F | (* 0.5 @))) ((= $ (+ 30 (modulo i 9))))"
    " (f64vector-set! ys $ (+ (f64vector-ref ys $) F)))",
    "(do (($ 0 (+ $ 1))) ((= $ 36)) | (when B (vector-set! out $ (+ N (vector-ref out $)))))",
    "(do (($ 0 (+ $ 1))) ((= $ 36)) | (let ((j (modulo I 9)))"
    " (s32vector-set! counters j (- (s32vector-ref counters j) I))))",
    "(do (($ 0 (+ $ 1))) ((= $ 36)) | (let ((row (vector-ref rows $)) (j (modulo I 4)))"
    " (f64vector-set! row j (- (f64vector-ref row j) F))))",
    "(do (($ 0 (+ $ 1))) ((= $ 36)) | (f64vector-set! ys $ (+ (f64vector-ref ys $) F))"
    " (f64vector-set! xs $ (- F (f64vector-ref xs $))))",
    "(when B (set! total (* total (cos F))))", "(when B (set! total (- total N)))",
    "(hash-table-set! tally (modulo i 7) (+ F (hash-table-ref/default tally (modulo I 7) 0.0)))",
    "(begin (hash-table-set! tally i F) (f64vector-set! ys i (+ F (hash-table-ref tally"
    " (- i 1) (lambda () 1.0)))))",
    "(hash-table-update! tally 'log (lambda (old) (cons F old)) list)",
    "(begin (hash-table-set! tally I 1.0) (set! total (+ total (hash-table-size tally))))",
    "(set! total (+ total (rng-normal! (vector-ref generators i))))",
    "(let ((source (vector-ref generators i))) (do (($ 0 (+ $ 1)) (sum 0.0 (+ sum"
    " (rng-uniform! source)))) ((>= $ (modulo i 4)) (f64vector-set! ys i sum))))",
    "(f64vector-set! ys i (car (matrix-multiply (list (list 1.0 F) '(2.0 3.0)) (list F 0.5))))",
    "(f64vector-set! ys i (f64vector-ref (vector-ref (matrix-multiply (vector"
    " (vector-ref rows i)) (make-vector 4 (f64vector F))) 0) 0))",
    "(f64vector-set! ys i (cadadr (cholesky (list (list 9.0 0.5) (list 0.5 (+ 2.0 (sin F)))))))",
    "(s32vector-set! counters (modulo I 40) (+ (s32vector-ref counters 3) 1))",
    "(s16vector-set! shorts (modulo I 9) I)", "(f32vector-set! singles (+ i 1) N)",
    "(bytevector-u8-set! octets (+ i 2) (modulo I 256))", "(s64vector-set! longs i I)",
    "(vector-set! vs (+ i 1) (- (vector-ref vs i) F))",
    "(vector-set! out (+ i 1) (if B 0 (- (vector-ref out i) F)))",
    "(f64vector-set! xs i (- (f64vector-ref xs (+ i 1))))",
    "(when (pair? (vector-ref out i)) (set-car! (vector-ref out i) F))",
    "(let ((row (vector-ref rows i))) (do (($ 1 (+ $ 1))) ((= $ 4)) |"
    " (f64vector-set! row $ (+ (f64vector-ref row (- $ 1)) F))))",
    "(let ((row (vector-ref rows (modulo I size)))) (f64vector-set! row 0 F) (do (($ 0 (+ $ 1)))"
    " ((= $ 3)) | (when B (f64vector-set! row $ (f64vector-ref (vector-ref rows 9) $)))))",
    "(do (($ 1 (+ $ 1))) ((= $ 3)) | (f64vector-set! flat (+ (* 3 i) $)"
    " (- F (f64vector-ref flat (+ (* 3 i) (modulo I 4))))))",
    "(let ((p (vector-ref points i))) (do (($ 0 (+ $ 1))) ((= $ 3)) |"
    " (set-point-x! p (+ (point-x p) N))))",
    "(let ((count (vector-ref stateful i))) (do (($ 0 (+ $ 1))) ((= $ 3)) | (count F)))",
    "(when B S)", "(if B S S)", "(begin S S)", "(begin S S)",
    '(when (and (> i 60) (> F 3.5)) (error "too large"))',
]
LOOP_FORMS = [
    "(do ((i 0 (+ i 1))) ((= i size)) S)", "(do ((i 0 (+ i 1))) ((>= i size)) S S)",
    "(do ((i (- size 1) (- i 1))) ((< i 0)) S)", "(do ((i 1 (+ i 2))) ((>= i size)) S)",
    "(f64vector-tabulate (lambda (i) F) size)", "(vector-tabulate (lambda (i) V) size)",
    "(map (lambda (i) V) (iota size))", "(for-each (lambda (i) S) (iota size))",
    "(filter-map (lambda (i) (and B V)) (iota size))",
    "(fold (lambda (i sum) (+ sum N)) 0 (iota size))",
    "(do ((i 0 (+ i 1)) (count k (if B (+ count 1) count)) (sum 0 (+ I sum)))"
    " ((= i size) (list count sum)))",
    "(do ((i 0 (+ i 1)) ($ (- 4611686018427387903 (expt 999 (+ k 2))) (+ $ I))) ((= i size) $))",
    "(map (lambda (i @) | F) (iota size) (vector->list vs))",
    "(do ((i 0 (+ i 1)) (@ 0.0 (+ @ 0.125)) (sum 0.0 | (+ sum F))) ((= i size) (list @ sum)))",
    "(do ((i 0 (+ i 1)) ($ 1 (modulo (* $ 75) 65537)) (last #f | V)) ((= i size) last) S)",
    "(let loop ((i 0) (@ 1.0) ($ 0)) | (cond ((or (= i size) (> @ 1e6)) (list i @ $))"
    " (B (loop (+ i 1) (+ @ F) $)) (else S (loop (+ i 1) @ (+ $ 1)))))",
    "(let loop ((i 0) (a '()) (b '(end))) (if (= i size) (list a b) (loop (+ i 1) (cons V b) a)))",
    "(fold (lambda (i sums) (map + sums (list F N))) '(0 0) (iota size))",
    "(fold (lambda (i p) S (if B p (make-point (+ (point-x p) F) i))) state (iota size))",
    "(eq? state (fold (lambda (i p) (if B p (make-point (point-x p) i))) state (iota size)))",
    "(let ((p (fold (lambda (i p) (let ((q (list (+ (car p) F)))) (vector-set! out i q) q))"
    " (list 0.0) (iota size)))) (eq? p (vector-ref out (- size 1))))",
    "(do ((pass 0 (+ pass 1))) ((= pass 3)) (do ((i pass (+ i 1))) ((= i size)) S))",
    "(do ((end 20 (- end 1))) ((< end 0)) (do ((i end (- i 1))) ((= i -1)) S) (let ((i end)) S))",
    "(map (lambda ($) | (let ((@ 0)) (do ((i $ (+ i 1))) ((>= i 40) @) S (set! @ (+ @ N)))))"
    " (iota 9))",
    "(let loop ((pass 0) (xs xs) (ys ys)) (when (< pass 5)"
    " (for-each (lambda (i) S) (iota 33)) (loop (+ pass 1) ys xs)))",
    "(do ((pass 0 (+ pass 1)) (vs vs (vector-tabulate (lambda (i) (if (< i 30) F 0)) 32)))"
    " ((= pass 5) vs))",
    "(vector-tabulate (lambda ($) | (let* ((a (list 0.5)) (b (cons a a)))"
    " (do ((i 0 (+ i 1))) ((= i 12) (list (eq? (cdr b) (vector-ref out 0)) b))"
    " (set-car! a F) (when B (vector-set! out 0 a)) S))) 6)",
    "(let ((totals (vector-tabulate (lambda (j) (cons 0.0 5.0)) 8)))"
    " (do ((i 0 (+ i 1))) ((= i size) totals) (do ((j 0 (+ j 1))) ((= j 8))"
    " (let ((p (vector-ref totals j))) (set-cdr! p (+ (cdr p) F))))))",
    "(do ((i 0 (+ i 1))) ((= i size)) (do ((j 0 (+ j 1))) ((= j 8))"
    " (let ((before (f64vector-ref ys j))) (f64vector-set! ys j (+ before F))"
    " (f64vector-set! ys j (- (if B before (f64vector-ref ys j)) 1.0)))))",
    "(let ((all (map (lambda (i) V) (iota size)))) (list (eq? (car all) (last all))"
    " (eq? (list-ref all 70) (list-ref all 71))))",
    "(do ((i 0 (+ i 1)) (@ 0.0 | (begin S (+ @ F)))) ((or (= i size) (> @ 9.0)) @))",
    "(let ((a (+ 4000000000000000100 k)) (b (+ 4000000000000000000 k)))"
    " (map (lambda (i) (let ((d (- a b))) (if (< (+ i d d d) (+ i 10)) F 1.0))) (iota size)))",
]
FORMS = {"F": FLOAT_FORMS, "I": INTEGER_FORMS, "N": NUMBER_FORMS, "B": TEST_FORMS,
         "V": VALUE_FORMS, "S": STATEMENT_FORMS}


class LoopGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.variable_count = 0
        self.fallback_probability = 0.6 if seed % 2 else 0.0

    def generate_leaf(self, kind, variables):
        if variables[kind] and self.random.random() < 0.5:
            return self.random.choice(variables[kind])
        if kind == "I":
            return self.random.choice(INTEGER_LEAVES)
        is_rare = self.random.random() >= 0.95
        return self.random.choice(RARE_FLOAT_LEAVES if is_rare else FLOAT_LEAVES)

    def generate_expression(self, kind, depth, variables):
        if kind in "FI" and (depth <= 0 or self.random.random() < 0.15):
            return self.generate_leaf(kind, variables)
        forms = FORMS[kind] if depth > -2 else FORMS[kind][:1]
        if kind == "F" and self.random.random() < self.fallback_probability:
            forms = FALLBACK_FORMS
        return self.expand_form(self.random.choice(forms), depth - 1, variables)

    def expand_form(self, form, depth, variables):
        self.variable_count += 1
        names = {"@": f"x{self.variable_count}", "$": f"n{self.variable_count}"}
        parts = []
        for character in form:
            if character == "|":
                variables = {kind: variables[kind] + [names[marker]] * (marker in form)
                             for kind, marker in [("F", "@"), ("I", "$")]}
            elif character in FORMS:
                parts.append(self.generate_expression(character, depth, variables))
            else:
                parts.append(names.get(character, character))
        return "".join(parts)

    def generate_case(self, index):
        loop = self.expand_form(self.random.choice(LOOP_FORMS), self.random.randint(1, 3),
                                {"F": [], "I": []})
        return (f"(run-case {index} (lambda (size xs ys ns vs out points shapes kinds functions "
                f"state cell generator u k) {loop}) "
                f"{self.random.randrange(1000)} {self.random.randint(80, 300)})")


def generate_loop_program(seed, case_count=40):
    generator = LoopGenerator(seed)
    return PRELUDE + "\n".join(generator.generate_case(index) for index in range(case_count)) + "\n"
