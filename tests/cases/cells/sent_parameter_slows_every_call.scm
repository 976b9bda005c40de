;; A recursion is as fast from an assigned variable as from a constant, although a branch that never
;; runs would give its parameter to a task. The control passes the constant.
;; case: exclusive severity=3
(define depth 30)
(set! depth 35)
(define (compute-fibonacci index)
  (cond ((< index 2) index)
        ((> index 40)
         (let ((task (async (lambda () (compute-fibonacci (- index 1))))))
           (+ (compute-fibonacci (- index 2)) (await task))))
        (else (+ (compute-fibonacci (- index 1)) (compute-fibonacci (- index 2))))))
(define (measure-jiffies thunk)
  (apply min (map (lambda (index)
                    (let ((start (current-jiffy)))
                      (thunk)
                      (- (current-jiffy) start)))
                  (iota 5))))
(define (run-with-constant) (compute-fibonacci 35))
(define (run-with-variable) (compute-fibonacci depth))
(define baseline (measure-jiffies run-with-constant))
(define ratio
  (/ (measure-jiffies
      (if (get-environment-variable "CASE_CONTROL") run-with-constant run-with-variable))
     (inexact baseline)))
(format #t "expected: ratio <= 8~%actual: ~a~%" ratio)
(exit (<= ratio 8))
