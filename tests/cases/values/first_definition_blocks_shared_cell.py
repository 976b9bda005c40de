# A program that defines each name once can use a shared cell, although a procedure in that cell,
# which is never called, refers to a name whose only `define` ends after the cell's first send.
# The control omits that reference.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate, write_file

program = write_file("commands.scm", f"""
(define commands '())
(define (add-command! name handler) (set! commands (cons (cons name handler) commands)))
(define (run-command name argument) ((cdr (assq name commands)) argument))
(add-command! 'price (lambda (amount) (* amount 2)))
(add-command! 'report (lambda (title) (list title {"'()" if IS_CONTROL else "results"})))
(define results (parallel-map (lambda (amount) (run-command 'price amount)) '(1 2 3)))
(write (list (run-command 'price 5) (parallel-map (lambda (amount) (run-command 'price amount))
                                                  '(4 5))))
""")
output = run_alate("run", "--nodes=2", program.name).stdout.strip()
check_equal("the last line", "(10 (8 10))", output.splitlines()[-1] if "error" not in output
            else output)
