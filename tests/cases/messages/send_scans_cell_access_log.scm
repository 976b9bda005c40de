;; Sending the content of one of 5,000 shared boxes costs about as much as sending that of one of 2.
;; The control passes the content to another procedure, which sends it.
;; case: severity=3 nodes=1 exclusive
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define (send-value value) (send (self) value))
(define (measure-sends box-count)
  (let ((boxes (list->vector (map box (iota box-count)))))
    (await (async (lambda () (vector-length boxes))))
    (let ((start (current-jiffy)))
      (do ((index 0 (+ index 1))) ((= index 400000) (- (current-jiffy) start))
        (if is-control?
            (send-value (unbox (vector-ref boxes (modulo index box-count))))
            (send (self) (unbox (vector-ref boxes (modulo index box-count)))))
        (recv)))))
(define ratio (let ((baseline (measure-sends 2))) (inexact (/ (measure-sends 5000) baseline))))
(format #t "expected: a ratio under 4~%actual: ~a~%" ratio)
(exit (< ratio 4))
