# A procedure keeps the previous macro if one `import` replaces a variable of one library and fails
# in another, also twice, and gets the new macro once the import succeeds.
# case: severity=1
from harness import check_equal, run_alate, write_file

BASE = "(define-library (base) (export base) (import (scheme base)) (begin (define base {})))"
FEES = """(define-library (fees) (export expand-fee) (import (scheme base))
  (begin (define-syntax expand-fee (syntax-rules () ((_) {}))) {}))"""


def format_reimport(base, fee, body):
    return f"""
(call-with-output-file "base.sld" (lambda (port) (write '{BASE.format(base)} port)))
(call-with-output-file "fees.sld" (lambda (port) (write '{FEES.format(fee, body)} port)))
(import (base) (fees))
(let)
(set! results (cons (list (get-fee) ((car getters))) results))"""


write_file("base.sld", BASE.format(10))
write_file("fees.sld", FEES.format(1, ""))
result = run_alate("repl", input_text=f"""
(import (base) (fees))
(define results '())
(define (get-fee) (+ base (expand-fee)))
(define getters (list (lambda () (- base (expand-fee)))))
{format_reimport(20, 2, '(error "missing configuration")')}
{format_reimport(30, 3, '(error "missing configuration")')}
{format_reimport(40, 4, "")}
(reverse results)
""")
check_equal("the fees", "((21 19) (31 29) (44 36))", result.stdout.strip().splitlines()[-1])
