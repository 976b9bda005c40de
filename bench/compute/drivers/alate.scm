(define (get-seconds) (inexact (/ (current-jiffy) (jiffies-per-second))))
