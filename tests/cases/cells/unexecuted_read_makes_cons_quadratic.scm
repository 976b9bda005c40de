;; docs/shared-cells.md: (set! x (cons operand x)) is one operation, also if the operand's callee
;; reads the cell for an error message.
;; case: severity=2 threads=2
(define control? (get-environment-variable "CASE_CONTROL"))
(define (check-equal expected actual)
  (unless (equal? expected actual) (error "expected and actual differ:" expected actual)))
(define results '())
(define (make-row index)
  (when (< index 0) (error "negative index; row count:" index (length results)))
  (vector index 2))
(define (add-inline-row! index) (set! results (cons (vector index 2) results)))
(define (add-row! index) (set! results (cons (make-row index) results)))
(define (measure-map procedure)
  (set! results '())
  (let ((start-time (current-second)))
    (parallel-map procedure (iota 10000))
    (check-equal 10000 (length results))
    (- (current-second) start-time)))
;; Load can only lengthen a measurement, so one within the limit suffices.
(define (within-limit? attempt)
  (let ((max-seconds (+ 0.5 (* 5 (measure-map add-inline-row!)))))
    (<= (measure-map (if control? add-inline-row! add-row!)) max-seconds)))
(unless (any within-limit? (iota 3))
  (error "add-row! took over 5 times as long as add-inline-row! in each of 3 runs"))
