;; docs/language.md (R7RS): the name of a named `let` is a variable, which `set!` may assign, in
;; live or in dead code. The control uses the equivalent `letrec`.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define body
  '((when (= count 80) (set! fibonacci (memoize fibonacci)))
    (if (< count 2) count (+ (fibonacci (- count 1)) (fibonacci (- count 2))))))
(define actual
  (eval (if is-control
            `(letrec ((fibonacci (lambda (count) ,@body))) (fibonacci 80))
            `(let fibonacci ((count 80)) ,@body))))
(format #t "expected: 23416728348467685~%actual: ~a~%" actual)
(exit (= actual 23416728348467685))
