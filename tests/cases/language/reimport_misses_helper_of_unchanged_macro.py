# After a reimport, an existing expansion of an unchanged macro uses the new helper, even if another
# macro that names it was changed or removed, or if the helper is now exported or imported. The
# control changes only the helper.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export net {}) (import (scheme base) {})
  (begin (define-syntax net (syntax-rules () ((_ amount) (subtract-fee amount)))) {}))"""
HELPER = "(define (subtract-fee amount) (- amount {}))"
MACRO = "(define-syntax gross (syntax-rules () ((_ amount) (+ {} (subtract-fee amount)))))"
write_file("util.sld", f"""(define-library (util) (export subtract-fee) (import (scheme base))
  (begin {HELPER.format(2)}))""")
versions = {"control": ("gross", "", HELPER.format(2) + MACRO.format(1))} if IS_CONTROL else {
    "other macro changed": ("gross", "", HELPER.format(2) + MACRO.format(2)),
    "other macro removed": ("", "", HELPER.format(2)),
    "helper exported": ("gross subtract-fee", "", HELPER.format(2) + MACRO.format(1)),
    "helper imported": ("gross", "(util)", MACRO.format(1))}
results = {}
for name, fields in versions.items():
    write_file("fees.sld", TEMPLATE.format("gross", "", HELPER.format(1) + MACRO.format(1)))
    write_file("fees.new", TEMPLATE.format(*fields))
    results[name] = run_alate("repl", input_text="""
(import (fees))
(define (price-bond) (net 100))
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(import (fees))
(list (price-bond) (net 100))
""").stdout.strip().splitlines()[-1]
check_equal("the prices", dict.fromkeys(versions, "(98 98)"), results)
