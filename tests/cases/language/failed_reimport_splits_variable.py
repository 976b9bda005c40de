# After an import whose body raises, the library's variable is still one variable, also if the
# failed version assigns it and the previous one does not. In the control, neither assigns it.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file

TEMPLATE = """(define-library (limits) (export limit get-limit) (import (scheme base))
  (begin (define limit 100) (define (get-limit) limit) {0}))"""
write_file("limits.sld", TEMPLATE.format(""))
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (limits))")
setter = "" if IS_CONTROL else "(define (reset-limit!) (set! limit 0))"
write_file("limits.sld", TEMPLATE.format(setter + '(error "incomplete")'))
print(client.evaluate_source("(import (limits))"))
client.run_setup("(set! limit 5)")
check_equal("limit and (get-limit)", "(5 5)", client.evaluate_source("(list limit (get-limit))"))
