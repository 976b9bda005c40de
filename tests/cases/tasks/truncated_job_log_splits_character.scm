;; The limit of a job's log does not split a character.
;; case: severity=3
(define prefix (if (get-environment-variable "CASE_CONTROL") "ab" "a"))
(define (print-text)
  (display prefix)
  (for-each (lambda (index) (display (make-string 100000 #\x3bb))) (iota 90)))
(job-result (job-submit 'report print-text))
(when (string-contains (job-log 'report) (string #\xfffd))
  (error "the log contains U+FFFD, which the job did not print"))
