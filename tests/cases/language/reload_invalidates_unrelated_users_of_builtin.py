# LANG3 (docs/language.md): a library starts to define `round`, which its unchanged macro uses.
# That does not affect a procedure from `eval` that uses the built-in `round` through the macro of
# an unrelated library, as in 0.3.0. In the control, the library defines another name.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

LIBRARY = """(define-library ({0}) (export round-{0}) (import {1})
  (begin (define-syntax round-{0} (syntax-rules () ((_ x) (round x)))) {2}))"""
write_file("money.sld", LIBRARY.format("money", "(scheme base)", ""))
write_file("lots.sld", LIBRARY.format("lots", "(scheme base)", ""))
write_file("next.txt", LIBRARY.format("money", "(scheme base)", "(define unit 1)") if IS_CONTROL
           else LIBRARY.format("money", "(except (scheme base) round)", "(define (round x) x)"))
result = run_alate("repl", input_text="""
  (import (money) (lots))
  (define rules (list (eval '(lambda (size) (round-lots size)))))
  (let ((library (call-with-input-file "next.txt" read)))
    (call-with-output-file "money.sld" (lambda (port) (write library port))))
  (import (money))
  ((first rules) 2.5)""")
check_equal("the output", ["2.0"], result.stdout.splitlines()[-1:])
