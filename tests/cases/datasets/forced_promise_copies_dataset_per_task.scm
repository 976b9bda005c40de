;; docs/sending.md: many sends of a large dataset cost one copy per node, also after the sender
;; forces a promise in it.
;; case: severity=2
(define control? (get-environment-variable "CASE_CONTROL"))
(define (check-equal expected actual)
  (unless (equal? expected actual) (error "expected and actual differ:" expected actual)))
(dataset-put! 'model (cons (delay 42) (make-f64vector 2000000 1.0)))
(define model (dataset-ref 'model))
(define prices (cdr model))
(define (measure-tasks)
  (let ((start-time (current-second)))
    (do ((index 0 (+ index 1))) ((= index 20))
      (check-equal 1.0 (await (async (lambda () (f64vector-ref prices index))))))
    (- (current-second) start-time)))
(define (measure-minimum) (apply min (list-tabulate 5 (lambda (_) (measure-tasks)))))
(define max-seconds (+ 0.1 (* 10 (measure-minimum))))
(unless control? (force (car model)))
;; Load can only lengthen a measurement, so one within `max-seconds` suffices.
(unless (any (lambda (_) (<= (measure-tasks) max-seconds)) (iota 15))
  (error "each run of 20 tasks exceeded max-seconds:" max-seconds))
