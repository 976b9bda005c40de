# Two running clients that both reach two running servers can call each other's
# processes within 15 s of the pause of a third machine.
# case: timeout=90 severity=2
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes, wait_until

cluster = Cluster()
caller = cluster.connect_client()
callee = cluster.connect_client(user="bob", host="y")
callee.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive) (serve-calls))))
  (call (spawn (lambda () (group-join! 'desks) (serve-calls))) 'state)""")
caller.run_setup("(define desk (car (group-members 'desks))) (call desk 'state)")


def call_desk() -> str:
    return caller.evaluate_source("(capture-error (call desk 'state))")


# One of the machines relays the traffic between the clients.
for machine in "abc":
    with contextlib.nullcontext() if IS_CONTROL else pause_processes(cluster.get_pids(machine)):
        wait_until(lambda: call_desk() == "alive", 15)
        check_equal(f"the reply while machine {machine} is paused", "alive", call_desk())
    time.sleep(1)
