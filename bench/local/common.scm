;; Shared by messaging.scm and patterns.scm.

(load "../measurement.scm")

(define (print-result name value unit)
  (display (format "~a ~a ~a~%" name (exact (round value)) unit)))

(define (check-answer actual expected)
  (unless (= actual expected) (error "wrong answer" actual expected)))

(define (measure-rate name count unit thunk)
  (print-result name (/ count (measure-seconds thunk)) unit))

(define (forward-count next)
  (recv (count (send next (+ count 1)) (forward-count next))))

(define (spawn-chain count next)
  (if (= count 0) next (spawn-chain (- count 1) (spawn (lambda () (forward-count next))))))

(define (echo-messages)
  (recv ((sender value) (send sender value) (echo-messages))))
