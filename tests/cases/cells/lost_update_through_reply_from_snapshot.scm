;; Each caller of a server receives the reads behind its large snapshot. The control has 10 boxes.
;; case: severity=1
(include "../store_outcomes.scm")
(define prices (map box (iota (if (get-environment-variable "CASE_CONTROL") 10 4000))))
(define server
  (spawn (lambda ()
           (let ((snapshot (list->vector (map (lambda (price) (unbox price)) prices))))
             (let serve-request ()
               (recv (('call from index) (reply from (vector-ref snapshot index))))
               (serve-request))))))
(define (increment-price! index)
  (await (async (lambda ()
                  (try-store (lambda ()
                               (set-box! (list-ref prices index) (+ (call server index) 1))))))))
(check-outcomes '(stored conflict stored) (map increment-price! '(0 0 1)))
