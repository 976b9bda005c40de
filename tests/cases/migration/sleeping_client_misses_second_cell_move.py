# Every proxy follows a daemon's box through drains, also on a client that sleeps for
# about 10 s of a rolling upgrade, during which the box moves twice and both former homes restart.
# case: timeout=75 severity=2
import contextlib

from harness import IS_CONTROL, Cluster, check_equal, pause_processes, wait_until

cluster = Cluster()
client = cluster.connect_client()
observer = cluster.connect_client(user="bob")
client.run_setup("""
  (define (serve-box total) (recv (('call from _) (reply from total) (serve-box total))))
  (define daemon (spawn-daemon 'c0 (lambda () (group-join! 'service) (serve-box (box 42)))))
  (define total (call daemon 'get))
  (unbox total)""")
observer.run_setup("(define total (call (car (group-members 'service)) 'get))")
with contextlib.nullcontext() if IS_CONTROL else pause_processes([client.process.pid]):
    for _ in range(2):
        home = observer.evaluate_source("(node-of total)")
        cluster.drain_node(home)
        cluster.stop_machines(home[0])
        cluster.start_machines(home[0])
READ_SOURCE = "(capture-error (unbox total))"
check_equal("the content at a client that stayed awake", "42",
            observer.evaluate_source(READ_SOURCE))
wait_until(lambda: client.evaluate_source(READ_SOURCE) == "42", 15)
check_equal("the content 15 s after the sleep, and that of the box as the daemon sends it again",
            "(42 42)", client.evaluate_source(
                f"(list {READ_SOURCE} (capture-error (unbox (call daemon 'get))))"))
