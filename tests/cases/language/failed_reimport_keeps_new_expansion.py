# If the body of a library raises, an existing procedure keeps its expansion of a macro whose
# template has changed. The control's body does not raise.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export expand-fee base) (import (scheme base))
  (begin (define base 0) (define-syntax expand-fee (syntax-rules () ((_) {}))) {}))"""
write_file("fees.sld", TEMPLATE.format(4, ""))
new_version = TEMPLATE.format(5, "" if IS_CONTROL else '(error "missing configuration")')
result = run_alate("repl", input_text=f"""
(import (fees))
(define (get-fee) (+ base (expand-fee)))
(call-with-output-file "fees.sld" (lambda (port) (write '{new_version} port)))
(import (fees))
(get-fee)
""")
check_equal("the fee", "5" if IS_CONTROL else "4", result.stdout.strip().splitlines()[-1])
