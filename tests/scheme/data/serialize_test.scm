(load "tests/golden/stored_values.scm")

(define (read-golden-file path)
  (deserialize (call-with-port (open-binary-input-file path)
                 (lambda (port) (read-bytevector 1000000 port)))))

(check-golden-values (deserialize (serialize (make-golden-values))))
(check-golden-values (read-golden-file "tests/golden/stored_values_1.bin"))
(check-golden-values (read-golden-file "tests/golden/stored_values_1_0.3.0.bin"))
(check-golden-values (read-golden-file "tests/golden/stored_values_1_22b6b8a9.bin"))
(check-golden-values (read-golden-file "tests/golden/stored_values_1_0.4.0.bin"))

;; The result is a mutable copy, in which a node-bound value keeps its identity.
(let* ((cell (box 1)) (copy (deserialize (serialize (vector cell (iota 100000))))))
  (set-car! (vector-ref copy 1) 'changed)
  (check-equal (take (vector-ref copy 1) 2) '(changed 1))
  (check-true (eq? (vector-ref copy 0) cell)))

(check-raises read-error? (deserialize (bytevector 1 2 3 4 5 6 7 8 9)))
(check-equal (serialize (f64vector-tabulate (lambda (index) (- (sqrt (- +inf.0 +inf.0)))) 1000))
             (serialize (make-f64vector 1000 +nan.0)))
