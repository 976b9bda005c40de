# Updates are analyzed for the definition of `compute-interest` that has run: in the part of a file
# before its error, after a failed file that would have needed a check, and in a resumed file.
# case: severity=1
from harness import ALATE, Client, check_condition, write_file

DEPENDENT = "(define (compute-interest) (let ((amount balance)) (sleep 0.05) amount))"
CONSTANT = "(define (compute-interest) (when (> balance 1000) (display 1)) (sleep 0.05) 1)"
UPDATE = "(define (accrue!) (set! balance (+ balance (compute-interest))))"
FAILURE = '(call/cc (lambda (continuation) (set! resume continuation) (error "no rates")))'

client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup("(define resume #f)")
for definition, file_forms, later_inputs, expected in (
        (DEPENDENT, [UPDATE, FAILURE, CONSTANT], [], ("64", "raised")),
        (CONSTANT, [FAILURE, DEPENDENT], [UPDATE], ("7",)),
        (CONSTANT, [FAILURE, DEPENDENT], [UPDATE, "(resume #t)"], ("64", "raised"))):
    client.run_setup("(define balance 1)")
    client.run_setup(definition)
    path = write_file("interest.scm", "\n".join(file_forms))
    client.run_setup(f'(guard (raised (#t #f)) (load "{path}"))')
    for source in later_inputs:
        client.run_setup(source)
    result = client.evaluate_source("""(guard (raised (#t 'raised))
      (parallel-map (lambda (index) (accrue!)) (iota 6))
      balance)""")
    check_condition(result in expected, f"{expected} after {file_forms} and {later_inputs}", result)
