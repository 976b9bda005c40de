"""The streams of a seeded program's tasks do not depend on the number of nodes.

The control omits register!.
"""
# case: severity=1

from harness import IS_CONTROL, check_equal, run_alate

SOURCE = f"""
(random-source-pseudo-randomize! default-random-source 1 2)
(define server (spawn (car (nodes)) (lambda () (recv))))
{"" if IS_CONTROL else "(register! 'server server)"}
(parallel-map (lambda (index) (random-integer 1000)) (iota 4))
"""

check_equal("numbers on 2 nodes", run_alate("eval", SOURCE).stdout.strip(),
            run_alate("eval", "--nodes=2", SOURCE).stdout.strip())
