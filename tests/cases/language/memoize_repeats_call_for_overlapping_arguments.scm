;; `memoize` calls its procedure once for each of 20 tails of a large list, also if a box that holds
;; the list is then sent. The control has 3 tails.
;; case: severity=3 nodes=1
(define tail-count (if (get-environment-variable "CASE_CONTROL") 3 20))
(define draw-shock (memoize (lambda (prices) (random-real))))
(define prices (iota 100000))
(await (async (lambda () (length prices))))
(define settings (box prices))
(define (draw-shocks) (map (lambda (index) (draw-shock (drop prices index))) (iota tail-count 0 99)))
(define expected (draw-shocks))
(await (async (lambda () (length (unbox settings)))))
(define actual (draw-shocks))
(unless (equal? actual expected) (error "repeated calls" (- tail-count (count = actual expected))))
