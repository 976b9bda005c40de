;; `parse-dates` keeps a time zone as text, and `string<?` orders its results. A zone that starts
;; with "Am" is taken for the marker AM, so 12:30 becomes 00:30 and the zone loses two letters.
;; The control has another zone.
;; case: severity=1
(define zone (if (get-environment-variable "CASE_CONTROL") "Europe/London" "America/New_York"))
(define expected
  (map (lambda (time) (string-append "2027-01-08 " time " " zone)) '("09:30:00" "12:30:00")))
(define actual (parse-dates expected))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? actual expected))
