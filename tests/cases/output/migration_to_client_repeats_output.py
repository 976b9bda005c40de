# A migration neither loses nor repeats what a process does: each line that it prints appears once.
# A process that prints from a server migrates to the client, which is the home of its console.
# In the control, it migrates between two servers.
# case: severity=1
from collections import Counter

from harness import IS_CONTROL, check_equal, run_alate

destination = "(last (nodes))" if IS_CONTROL else "(current-node)"
result = run_alate("eval", "--nodes=2", "--threads=2", f"""
(define (print-numbers number)
  (display (string-append (number->string number) "\\n"))
  (recv (('call from _) (reply from number))
        (after 0 (print-numbers (+ number 1)))))
(define printer (spawn (first (nodes)) (lambda () (print-numbers 0))))
(do ((index 0 (+ index 1))) ((= index 40))
  (sleep 0.002)
  (migrate! printer (if (even? index) {destination} (first (nodes)))))
(+ 1 (call printer 'stop))""")
check_equal("the exit status", 0, result.returncode)
lines = result.stdout.split()
check_equal("the repeated lines", [], [line for line, count in Counter(lines).items() if count > 1])
check_equal("whether the lines are consecutive", True, lines == list(map(str, range(len(lines)))))
