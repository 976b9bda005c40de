# An import that takes the name of an imported variable affects the existing procedures, in a file
# as at the REPL.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

for name, price in [("black", 10), ("heston", 12)]:
    write_file(f"models/{name}.sld", f"""
(define-library (models {name}) (export compute-price) (import (scheme base))
  (begin (define (compute-price) {price})))""")
SOURCE = """
(import (alate) (models black))
(define (compute-book-value) (* 100 (compute-price)))
(define first-value (compute-book-value))
(import (models heston))
(display (list first-value (compute-book-value) (compute-price)))
"""
result = (run_alate("repl", input_text=SOURCE) if IS_CONTROL
          else run_alate("run", write_file("main.scm", SOURCE)))
check_equal("both book values and the last price", "(1000 1200 12)", result.stdout.strip())
