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
(check-equal (days-between "2027-01-08" "2027/02/08 10:00") 31)
(for-each (lambda (date) (check-error-message (days-between date "2027-03-01") "is not a date"))
          '("2027-02-29" "2027-13-01" "2027-01-00" "2027-0:-01"))
(check-error-message (days-between "1/2/2027" "2027-03-01") "parse-dates")
(check-error-message (date-add-days "9999-12-31" 1) "outside the years")

(check-equal (parse-dates '("1.2.2027")) '("2027-02-01"))
(check-equal (parse-dates '("1.2.2027" "1.13.2027")) '("2027-01-02" "2027-01-13"))
(check-equal (parse-dates '("13/01/27" "14/01/27" "02/02/27")) '("2027-01-13" "2027-01-14" "2027-02-02"))
(check-error-message (parse-dates '("27-Jan-13" "27-Feb-14")) "year-first")
(check-equal (parse-dates '("15-Jan-27" "15-Feb-27")) '("2027-01-15" "2027-02-15"))
(check-equal (parse-dates '("27/01/13") 'year-first) '("2027-01-13"))
(define (parse-timestamp text) (car (parse-dates (list text))))
(check-equal (parse-dates '("2027-01-08 12:05 AM" "2027-01-08T9:30:15" "2027-01-08 12:30pm"
                            "2027-01-08 093015,5"))
             '("2027-01-08 00:05" "2027-01-08 09:30:15" "2027-01-08 12:30" "2027-01-08 09:30:15.5"))
(check-equal (map parse-timestamp '("2027-01-08 1:30 p.m. EST" "2027-01-08 14:00 Europe/Amsterdam"))
             '("2027-01-08 13:30 EST" "2027-01-08 14:00 Europe/Amsterdam"))
(check-error-message (parse-timestamp "2027-01-08 25:00") "\"25:00\" at index 0 is invalid")

;; Spaced and one-letter forms of AM and PM
(check-equal (map parse-timestamp
                  '("2027-01-08 1:30:00 p. m." "2027-01-08 1:30p" "2027-01-08 12:30a MST" "2027-01-08 1:30 PST"))
             '("2027-01-08 13:30:00" "2027-01-08 13:30" "2027-01-08 00:30 MST" "2027-01-08 01:30 PST"))

;; Equal instants have equal texts, and a zone without an offset must not affect the order.
(for-each (lambda (text) (check-equal (parse-timestamp text) "2026-12-31T23:30:00+00:00"))
          '("2026-12-31T23:30Z" "2026-12-31 23:30:00.000 UTC" "20270101T003000+0100" "2027-01-01 05:00+05:30"
            "12/31/2026 6:30 PM GMT-5" "2027-01-01T00:30+01:00[Europe/Paris]"))
(check-equal (date-add-days "2027-01-01 0:30+01:00" 1) "2027-01-02 00:30+01:00")
(for-each (lambda (zone)
            (check-error-message (parse-dates (list (string-append "2027-01-08 09:30" zone) "2027-01-08 12:00 CET"))
                                 "time zones differ"))
          '("" "Z" " EST"))
(check-equal (parse-dates '("2027-03-12 16:00 EST" "2027-03-15 16:00 EDT"))
             '("2027-03-12 16:00 EST" "2027-03-15 16:00 EDT"))

;; Random instants, in milliseconds, with random offsets and precisions.
(let ((rng (make-rng 1)))
  (define (pad-number number width) (string-pad (number->string number) width #\0))
  (define (format-instant milliseconds)
    (let* ((offset (* 30 (- (rng-integer! rng 53) 24)))
           (seconds (+ (quotient milliseconds 1000) (* 60 offset)))
           (fraction (let ((text (number->string (/ (remainder milliseconds 1000) 1000.0))))
                       (if (string=? text "0.0") "" (string-append (string-copy text 1) (make-string (rng-integer! rng 3) #\0))))))
      (format "~a~a~a:~a:~a~a~a"
              (date-add-days "2026-12-31" (floor-quotient seconds 86400))
              (if (zero? (rng-integer! rng 2)) "T" " ")
              (quotient (modulo seconds 86400) 3600) (pad-number (quotient (modulo seconds 3600) 60) 2)
              (pad-number (modulo seconds 60) 2)
              fraction
              (if (zero? offset)
                  "Z"
                  (format "~a~a:~a" (if (< offset 0) "-" "+") (pad-number (quotient (abs offset) 60) 2)
                          (pad-number (modulo offset 60) 2))))))
  (let* ((instants (sort (list-tabulate 2000 (lambda (index)
                                               (+ (* 3599000 (rng-integer! rng 48)) (* 50 (rng-integer! rng 40)))))
                         <))
         (texts (parse-dates (map format-instant instants))))
    (for-each (lambda (instant next-instant text next-text)
                (check-true ((if (= instant next-instant) string=? string<?) text next-text)))
              instants (cdr instants) texts (cdr texts))))
