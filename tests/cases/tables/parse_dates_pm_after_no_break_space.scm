;; `parse-dates` rewrites a time of day for the 24-hour clock, so that `string<?` orders it. The
;; en-US formats of CLDR 42 put U+202F before AM and PM; then 1:30 PM becomes 01:30 and precedes
;; 9:30 AM. The control has an ASCII space.
;; case: severity=1
(define space (if (get-environment-variable "CASE_CONTROL") " " "\x202f;"))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (parse-dates (list (string-append "1/13/2027 9:30" space "AM")
                       (string-append "1/13/2027 1:30" space "PM")))))
(format #t "expected: an error or increasing times~%actual: ~s~%" actual)
(exit (or (eq? actual 'error) (apply string<? actual)))
