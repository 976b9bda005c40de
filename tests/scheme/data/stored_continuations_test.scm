(load "tests/golden/stored_continuations.scm")

(check-golden-continuations (deserialize (serialize (capture-golden-continuations))))
(check-golden-continuations
  (deserialize (call-with-port (open-binary-input-file "tests/golden/stored_continuations_1.bin")
                 (lambda (port) (read-bytevector 1000000 port)))))
