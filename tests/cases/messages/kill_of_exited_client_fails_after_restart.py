# A program that kills a process whose client has exited normally exits with 0, also if some of the
# servers have been restarted since that exit. The control omits the restarts.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
result = cluster.run_command("eval", """
(define worker (self))
(call (spawn-daemon 'a0 (lambda ()
                          (register! 'registry (self))
                          (let loop () (recv (('call from _) (reply from worker))) (loop))))
      'get)""")
check_equal("exit status of the first client", 0, result.returncode)
if not IS_CONTROL:
    cluster.restart_node("b0")
    cluster.restart_node("c0")
for _ in range(6):
    result = cluster.run_command("eval", "(kill (call (whereis 'registry 'a0) 'get))")
    check_equal(f"exit status ({result.stdout.strip()})", 0, result.returncode)
