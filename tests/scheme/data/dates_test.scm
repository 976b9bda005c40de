(load "tests/scheme/check.scm")

(for-each (lambda (date) (check-equal (parse-dates (list date)) '("2027-01-08")))
          '("2027-01-08" "2027/1/8" 20270108 "8.1.2027" "08-Jan-27" "January 8, 2027" "08JAN2027"))
(check-equal (parse-dates #("1/2/2027 9:30" "" "1/13/99" #f)) #("2027-01-02 09:30" #f "1999-01-13" #f))
(check-equal (parse-dates '("1/2/2027") 'day-first) '("2027-02-01"))
(check-error-message (parse-dates '("1/2/2027")) "ambiguous")
(check-error-message (parse-dates '("1/13/2027" "13/1/2027")) "at index 1")
(check-error-message (parse-dates '("2027-02-29")) "is not a date")

(check-equal (date-add-days "2028-03-01" -1) "2028-02-29")
(check-equal (days-between "2027-01-08" "2029-01-08") 731)
(check-equal (map (lambda (convention) (year-fraction "2027-01-15" "2027-03-31" convention))
                  '(actual/360 actual/365 thirty/360 thirty-e/360))
             (map inexact '(75/360 75/365 76/360 75/360)))
(check-equal (year-fraction "2028-07-02" "2027-01-01" 'actual/actual) -1.5)
(check-error-message (days-between "1/2/2027" "2027-03-01") "parse-dates")
(check-error-message (date-add-days "9999-12-31" 1) "outside the years")

(check-equal (parse-dates '("1.2.2027")) '("2027-02-01"))
(check-equal (parse-dates '("1.2.2027" "1.13.2027")) '("2027-01-02" "2027-01-13"))
(check-equal (parse-dates '("13/01/27" "14/01/27" "02/02/27")) '("2027-01-13" "2027-01-14" "2027-02-02"))
(check-error-message (parse-dates '("27-Jan-13" "27-Feb-14")) "year-first")
(check-equal (parse-dates '("15-Jan-27" "15-Feb-27")) '("2027-01-15" "2027-02-15"))
(check-equal (parse-dates '("27/01/13") 'year-first) '("2027-01-13"))
(check-equal (parse-dates '("2027-01-08 12:05 AM" "2027-01-08T9:30:15" "2027-01-08 12:30pm"
                            "2027-01-08 1:30 p.m. EST" "2027-01-08 14:00 Europe/Amsterdam"))
             '("2027-01-08 00:05" "2027-01-08 09:30:15" "2027-01-08 12:30" "2027-01-08 13:30 EST"
               "2027-01-08 14:00 Europe/Amsterdam"))

;; Spaced and one-letter forms of AM and PM
(check-equal (parse-dates '("2027-01-08 1:30:00 p. m." "2027-01-08 1:30p" "2027-01-08 12:30a MST" "2027-01-08 1:30 PST"))
             '("2027-01-08 13:30:00" "2027-01-08 13:30" "2027-01-08 00:30 MST" "2027-01-08 01:30 PST"))
