# Many helpers of a macro move into its library, and a file uses the old ones directly. A later
# definition of a built-in's name still works. In the control, no helper moves.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

NAMES = [f"fee{index}" for index in range(100)]
SUM = "(+ " + " ".join(f"({name})" for name in NAMES) + ")"
HELPERS = " ".join(f"(define ({name}) 1)" for name in NAMES)
TEMPLATE = f"""(define-library (fees) (export total) (import (scheme base) {{}})
  (begin (define-syntax total (syntax-rules () ((_) {SUM}))) {{}}))"""
write_file("util.sld", f"""(define-library (util) (export {" ".join(NAMES)})
  (import (scheme base)) (begin {HELPERS}))""")
write_file("fees.sld", TEMPLATE.format("(util)", ""))
write_file("fees.new", TEMPLATE.format("(util)", 1) if IS_CONTROL else TEMPLATE.format("", HELPERS))
write_file("pricers.scm", "(define (compute-area) (square 3))\n" +
           "\n".join(f"(define (price{index}) {SUM})" for index in range(100)))
output = run_alate("repl", input_text="""
(import (fees) (util))
(load "pricers.scm")
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(import (fees))
(define (square length) 1)
(compute-area)
""").stdout.strip()
check_equal("the area", "1", output[:200])
