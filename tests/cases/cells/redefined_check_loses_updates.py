# A store after a test that raises, in a procedure that is called by name, raises if
# another process wrote the cell in between. That holds also if the REPL defines that procedure
# after its caller. So at most one task reserves the block.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

CHECK = '(define (check-available) (when owner (error "the block is reserved")))'
RESERVE = "(define (reserve-block! desk) (check-available) (sleep 0.05) (set! owner desk) #t)"
definitions = [CHECK, RESERVE] if IS_CONTROL else [RESERVE, CHECK]
output = run_alate("repl", "--nodes=2", input_text=f"""
(define owner #f)
{" ".join(definitions)}
(count values (parallel-map (lambda (desk) (guard (raised (#t #f)) (reserve-block! desk)))
                            (iota 20)))
""").stdout.strip()
check_condition(output == "1", "1 successful reservation", output)
