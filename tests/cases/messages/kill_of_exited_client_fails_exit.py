# A program that kills a process whose client has exited normally exits with 0, as for any other
# process that has exited. The control's target is a daemon that has exited.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
target = "(spawn-daemon 'a0 (lambda () #t))" if IS_CONTROL else "(self)"
result = cluster.run_command("eval", f"""
(define worker {target})
(call (spawn-daemon 'a0 (lambda ()
                          (register! 'registry (self))
                          (let loop () (recv (('call from _) (reply from worker))) (loop))))
      'get)""")
check_equal(f"exit status of the first program ({result.stdout.strip()})", 0, result.returncode)
result = cluster.run_command("eval", "(kill (call (whereis 'registry 'a0) 'get))")
check_equal(f"exit status of the second program ({result.stdout.strip()})", 0, result.returncode)
