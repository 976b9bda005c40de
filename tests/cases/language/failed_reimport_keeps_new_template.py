# If the body of a library raises, the REPL keeps the previous version of a macro whose template has
# changed. The control's body does not raise.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export expand-fee) (import (scheme base))
  (begin (define-syntax expand-fee (syntax-rules () ((_) {}))) {}))"""
write_file("fees.sld", TEMPLATE.format(4, ""))
new_version = TEMPLATE.format(5, "" if IS_CONTROL else '(error "missing configuration")')
result = run_alate("repl", input_text=f"""
(import (fees))
(call-with-output-file "fees.sld" (lambda (port) (write '{new_version} port)))
(import (fees))
(expand-fee)
""")
check_equal("the fee", "5" if IS_CONTROL else "4", result.stdout.strip().splitlines()[-1])
