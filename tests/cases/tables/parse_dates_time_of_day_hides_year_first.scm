;; docs/tables.md#dates: between slashes or dashes, a two-digit year is last only if that puts the
;; dates at most half as far apart. A "T", a fraction of a second or "AM" in the time of day disables
;; this check, so dates of 2027 become dates of 2015. The control has plain times.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (parse-first-date time-of-day)
  (guard (raised (#t "error"))
    (let ((dates (map (lambda (date) (string-append date (if is-control " 09:30" time-of-day)))
                      '("27-01-15" "27-02-15" "27-03-15"))))
      (substring (car (parse-dates dates)) 0 10))))
(define actual (map parse-first-date '("T09:30" " 09:30:00.250" " 9:30 AM")))
(format #t "expected: 2027-01-15 or an error~%actual: ~s~%" actual)
(exit (every (lambda (date) (and (member date '("2027-01-15" "error")) #t)) actual))
