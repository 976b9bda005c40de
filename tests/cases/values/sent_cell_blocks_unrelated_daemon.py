# A daemon may use procedures that reach no cell of the client, also if a procedure in a shared
# variable calls them and does reach one.
# case: severity=2
from harness import check_equal, run_alate, write_file

definitions = "\n".join(f"(define (add-{index}) (+ 1 (add-{index - 1})))"
                        for index in range(1, 900))
path = write_file("main.scm", f"""
(define (add-0) 0)
{definitions}
(define offset (box 1))
(define model (box (lambda () (+ (unbox offset) (add-899)))))
(await (async (lambda () ((unbox model)))))
(display (call (spawn-daemon (lambda () (recv (('call from _) (reply from (add-899)))))) #f))""")
check_equal("result", "899", run_alate("run", "--nodes=2", str(path)).stdout.strip())
