# A store of a literal after a test that raises is checked, also if the REPL redefines the procedure
# with the test, or a getter that it calls, after their caller. So one task reserves the block.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

DEFINITIONS = [
    "(define (get-reserved) is-reserved)",
    '(define (check-available) (when (get-reserved) (error "the block is reserved")))',
    "(define (validate) (check-available))",
    "(define (reserve! wait) (validate) (wait) (set! is-reserved 'mine) 'stored)"]

for index, stub in enumerate(["(define (get-reserved) #f)", "(define (check-available) #t)"]):
    stubbed = [*DEFINITIONS[:index], stub, *DEFINITIONS[index + 1:], DEFINITIONS[index]]
    result = run_alate("repl", "--nodes=1", input_text="\n".join([
        "(define is-reserved #f)", *(DEFINITIONS if IS_CONTROL else stubbed),
        """(guard (raised ((error-object? raised) is-reserved))
             (reserve! (lambda () (await (async (lambda () (set! is-reserved 'other)))))))"""]))
    check_equal("the reservation", "other", result.stdout.strip())
