# LANG3 (docs/language.md): if a library's body raises, the REPL undoes the import, and existing
# procedures use the variables of a later reload. That includes a procedure from a file that was
# loaded after a `guard` had handled the error. The control loads the file in the next form.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

LIBRARY = """(define-library (rates) (export rate) (import (scheme base))
  (begin (define rate {}) {}))"""
write_file("rates.sld", LIBRARY.format(1, ""))
write_file("rejected.txt", LIBRARY.format(-2, '(error "the rate is negative")'))
write_file("corrected.txt", LIBRARY.format(3, ""))
write_file("pricer.scm", "(define (compute-price) (* 100 rate))")
STEPS = '(try-import) (load-file "pricer.scm")'
result = run_alate("repl", input_text=f"""
  (define (install-library path)
    (let ((library (call-with-input-file path read)))
      (call-with-output-file "rates.sld" (lambda (port) (write library port)))))
  (define (try-import) (guard (raised (#t (if #f #f))) (eval '(import (rates)))))
  (define (load-file path) (load path))
  (import (rates))
  (install-library "rejected.txt")
  {STEPS if IS_CONTROL else f"(let () {STEPS})"}
  (list rate (compute-price))
  (install-library "corrected.txt")
  (import (rates))
  (list rate (compute-price))""")
check_equal("the rate and price after the failed and the corrected import",
            ["(1 100)", "(3 300)"], result.stdout.splitlines())
