;; docs/shared-cells.md, "Reads": a loop that keeps reading an unchanged cell is vectorized. A
;; binomial tree that reads a shared rate takes under twice as long as one that reads a private
;; rate, as in 0.3.0. The control does not share the rate.
;; case: severity=3 exclusive
(define is-control (get-environment-variable "CASE_CONTROL"))
(define shared-rate (box 0.00001))
(define private-rate (box 0.00001))
(unless is-control (await (async (lambda () (unbox shared-rate)))))

(define-syntax make-tree-pricer
  (syntax-rules ()
    ((_ rate)
     (lambda ()
       (let ((prices (make-f64vector 5001 1.0)))
         (do ((count 5000 (- count 1))) ((= count 0) (f64vector-ref prices 0))
           (do ((index 0 (+ index 1))) ((= index count))
             (f64vector-set! prices index
                             (* (- 1.0 (unbox rate))
                                (+ (* 0.5 (f64vector-ref prices index))
                                   (* 0.5 (f64vector-ref prices (+ index 1)))))))))))))

(define (measure-least-milliseconds thunk)
  (apply min (map (lambda (_)
                    (let ((start (current-jiffy)))
                      (thunk)
                      (/ (* 1000.0 (- (current-jiffy) start)) (jiffies-per-second))))
                  (iota 100))))

(define private-time (measure-least-milliseconds (make-tree-pricer private-rate)))
(define shared-time (measure-least-milliseconds (make-tree-pricer shared-rate)))
(format #t "expected: under ~,1F ms~%actual: ~,1F ms~%" (* 2 private-time) shared-time)
(exit (< shared-time (* 2 private-time)))
