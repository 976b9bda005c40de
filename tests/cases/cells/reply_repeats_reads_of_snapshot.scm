;; A server replies as fast from a snapshot of 4,000 shared boxes as from one of private boxes.
;; The control uses private boxes twice.
;; case: exclusive severity=3
(define shared-prices (map box (iota 4000)))
(define (measure-jiffies is-shared?)
  (let ((server
         (spawn (lambda ()
                  (let* ((prices (if is-shared? shared-prices (map box (iota 4000))))
                         (snapshot (list->vector (map (lambda (price) (unbox price)) prices))))
                    (let serve-request ()
                      (recv (('call from index) (reply from (vector-ref snapshot index))))
                      (serve-request)))))))
    (call server 0)
    (let ((start (current-jiffy)))
      (do ((index 0 (+ index 1))) ((= index 4000)) (call server index))
      (- (current-jiffy) start))))
(define (measure-minimum is-shared?) (apply min (map measure-jiffies (make-list 5 is-shared?))))
(define baseline (measure-minimum #f))
(define ratio
  (/ (measure-minimum (not (get-environment-variable "CASE_CONTROL"))) (inexact baseline)))
(format #t "expected: ratio <= 20~%actual: ~a~%" ratio)
(exit (<= ratio 20))
