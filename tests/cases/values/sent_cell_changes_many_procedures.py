# The first send of a box leaves a procedure in it `eq?` to the owner's, also if it calls hundreds
# of others. In the control, it calls a few.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

count = 9 if IS_CONTROL else 900
definitions = "\n".join(f"(define (add-{index + 1}) (+ 1 (add-{index})))" for index in range(count))
path = write_file("main.scm", f"""
(define (add-0) 0)
{definitions}
(define model (box add-{count}))
(await (async (lambda () ((unbox model)))))
(display (eq? (unbox model) add-{count}))""")
check_equal("the result of eq?", "#t", run_alate("run", "--nodes=1", str(path)).stdout.strip())
