;; A procedure from `eval` raises the same error object after it has been stored.
;; case: severity=3

(define original
  (eval '(lambda arguments (error "limit exceeded" 1)) (interaction-environment)))
(define stored
  (if (get-environment-variable "CASE_CONTROL") original (deserialize (serialize original))))

(let ((actual (guard (raised (#t (error-object-message raised)))
                (sort (list 2 1) stored))))
  (unless (equal? actual "limit exceeded")
    (error "expected the message \"limit exceeded\", but got" actual)))
