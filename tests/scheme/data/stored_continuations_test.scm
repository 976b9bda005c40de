(load "tests/golden/stored_continuations.scm")

(check-golden-continuations (deserialize (serialize (capture-golden-continuations))))
(for-each (lambda (path)
            (check-golden-continuations
              (deserialize (call-with-port (open-binary-input-file path)
                             (lambda (port) (read-bytevector 1000000 port))))))
          '("tests/golden/stored_continuations_1.bin" "tests/golden/stored_continuations_1_0.3.0.bin"
            "tests/golden/stored_continuations_1_22b6b8a9.bin"
            "tests/golden/stored_continuations_1_0.4.0.bin"))
