(define (get-seconds) (exact->inexact (/ (get-internal-real-time) internal-time-units-per-second)))
