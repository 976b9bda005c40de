(declare (standard-bindings) (extended-bindings) (block))
(define (get-seconds) (real-time))
