# Procedures that are entered at the REPL with callers before callees need no more memory than in
# the opposite order.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

PROCEDURE_COUNT = 300
definitions = ["(define (step-0 size) size)"] + [
    f"(define (step-{index} size) (when (> size limit) (set! limit 1))"
    f" (+ 1 (step-{index - 1} size)))" for index in range(1, PROCEDURE_COUNT + 1)]
forms = ["(define limit 0)", *(definitions if IS_CONTROL else reversed(definitions)),
         f"(step-{PROCEDURE_COUNT} 0)"]
output = run_alate("repl", "--max-memory=512M", input_text="\n".join(forms)).stdout
check_equal("the output", str(PROCEDURE_COUNT), output.strip()[:200])
