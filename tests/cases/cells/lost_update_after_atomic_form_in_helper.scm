;; CELL7 (docs/shared-cells.md): "the used result of `box-add!`" is a read, also if a helper returns
;; it, as in (define (add-one!) (box-add! total 1)). The control calls the form directly.
;; case: nodes=1 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-to-total! amount) (box-add! total amount))
(define (set-total! new-total) (set-box! total new-total))
(define (add-hundred-concurrently)
  (spawn-monitor (lambda () (box-add! total 100) #t))
  (recv (('down _ _ _) #t)))

(define (run-capped-update)
  ;; The update has been applied also if the store raises.
  (guard (raised ((error-object? raised) #f))
    (let ((new-total (if is-control (box-add! total 1) (add-to-total! 1))))
      (add-hundred-concurrently)
      (set-total! (min new-total 1000)))))

(await (async run-capped-update))
(format #t "expected: 101~%actual: ~a~%" (unbox total))
(exit (= (unbox total) 101))
