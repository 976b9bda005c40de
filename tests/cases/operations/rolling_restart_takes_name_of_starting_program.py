# OPS4, COMPAT2 (docs/operations.md#a-program-on-every-node, #rolling-upgrade): `--load` runs its
# program on each node, and machines can be restarted in turn, each once the previous has started.
# The program prepares its data for 8 s, and then registers its server as `pricer`. The start of a0
# returns after 5 s. The SIGTERM of b0 then moves b0's server and its name to a0, whose program
# fails with "the name is already registered". b0 adopts its process, so a0's server never runs.
# With a program that ends at once, overlapping restarts fail the start in the same way.
# The control waits for the end of a0's program before it restarts b0.
# Cause (read in the code): DrainComponent::list_destinations includes a node whose program has
# not ended, and NameComponent::restore_names registers an arriving name that is free so far.
# case: severity=2 timeout=90
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until, write_file

program_path = write_file("pricer.scm", """
  (define origin (current-node))
  (define (serve-calls) (recv (('call from _) (reply from origin))) (serve-calls))
  (sleep 8)
  (register! 'pricer (spawn serve-calls))""")
cluster = Cluster("")
cluster.start_machines("ab", options=["--load", str(program_path)])


def check_origins(description: str) -> None:
    time.sleep(9)
    check_equal(f"the origins of the pricers {description}", "(a0 b0)",
                cluster.connect_client().evaluate_source(
                    "(map (lambda (node) (call (whereis 'pricer node) 'get)) '(a0 b0))"))


check_origins("before the restarts")
for machine in "ab":
    send_signal([cluster.get_node_pid(f"{machine}0")], signal.SIGTERM)
    wait_until(lambda: not cluster._groups[machine].get_status()["nodes"][0]["up"], 30)
    cluster.restart_node(f"{machine}0")
    if IS_CONTROL:
        time.sleep(5)
check_origins("after the restarts")
