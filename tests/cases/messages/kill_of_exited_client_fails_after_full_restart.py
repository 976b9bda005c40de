# A program that kills a process whose client has exited normally exits with 0, also if every server
# has been restarted since that exit. The control keeps one server running.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")


def start_registry(node: str, worker_source: str) -> None:
    result = cluster.run_command("eval", f"""
      (define worker {worker_source})
      (call (spawn-daemon '{node}
                          (lambda ()
                            (register! 'registry (self))
                            (let loop () (recv (('call from _) (reply from worker))) (loop))))
            'get)""")
    check_equal(f"exit status of the setup ({result.stdout.strip()})", 0, result.returncode)


start_registry("a0", "(self)")
cluster.restart_node("b0")
cluster.restart_node("c0")
start_registry("b0", "(call (whereis 'registry 'a0) 'get)")
if not IS_CONTROL:
    cluster.restart_node("a0")
result = cluster.run_command("eval", "(kill (call (whereis 'registry 'b0) 'get))")
check_equal(f"exit status ({result.stdout.strip()})", 0, result.returncode)
