;; A memoized procedure keeps its results for symbols and strings when its process migrates.
;; case: nodes=2 severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (draw-shocks-twice)
  (let* ((get-shock (memoize (lambda (name) (random-real))))
         (before (map get-shock '(acme "globex"))))
    (unless is-control (migrate! 'n1))
    (list before (map get-shock '(acme "globex")))))

(define actual (await (async 'n0 draw-shocks-twice)))
(unless (equal? (first actual) (second actual))
  (format #t "expected: equal results before and after the migration~%actual: ~s~%" actual)
  (exit 1))
