# After a failed import, a name keeps the meaning that a `define` or another library gave it.
# In the control, the failed library has never been imported before.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = "(define-library ({}) (export rate) (import (scheme base)) (begin (define rate {})))"
BROKEN_LIBRARY = TEMPLATE.format("base-case", '(error "missing curve")')
write_file("stress-case.sld", TEMPLATE.format("stress-case", 9))
rates = []
for override in ("(define rate 9)", "(import (stress-case))"):
    write_file("base-case.sld", TEMPLATE.format("base-case", 5))
    rates.append(run_alate("repl", input_text=f"""
{"" if IS_CONTROL else "(import (base-case))"}
{override}
(define (get-rate) rate)
(call-with-output-file "base-case.sld" (lambda (port) (write '{BROKEN_LIBRARY} port)))
(import (base-case))
(list rate (get-rate))
""").stdout.splitlines()[-1])
check_equal("the rates after a define, and after another import", ["(9 9)", "(9 9)"], rates)
