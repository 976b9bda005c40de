(load "tests/scheme/check.scm")

(for-each (lambda (date) (check-equal (parse-dates (list date)) '("2027-01-08")))
          '("2027-01-08" "2027/1/8" 20270108 "8.1.2027" "08-Jan-27" "January 8, 2027" "08JAN2027"))
(check-equal (parse-dates #("1/2/2027 9:30" "" "1/13/99" #f)) #("2027-01-02 9:30" #f "1999-01-13" #f))
(check-equal (parse-dates '("1/2/2027") 'day-first) '("2027-02-01"))
(check-error-message (parse-dates '("1/2/2027")) "ambiguous")
(check-error-message (parse-dates '("1/13/2027" "13/1/2027")) "at index 1")
(check-error-message (parse-dates '("2027-02-29")) "is not a date")
