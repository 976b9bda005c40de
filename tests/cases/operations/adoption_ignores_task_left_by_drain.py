# OPS4 (docs/operations.md#a-program-on-every-node): processes are adopted only if "the drain moved
# all of its processes and names". Otherwise the program runs again.
# The program spawns a gateway, and runs a feed loop with `async`. The drain logs "1 process" and
# "1 registered name" as `not_drained`, and the feed dies with the node. The next start still logs
# `load_adopted`, so the feed never runs again. The control starts the feed with `spawn`.
# Cause (read in the code): StartupComponent::continue_drain (node/components/
# startup_component.cpp) ignores owners that are tasks, and names that have stayed.
# case: severity=2 timeout=60
import signal

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until, write_file

cluster = Cluster("ab")
program_path = write_file("gateway.scm", f"""
  (define (serve-calls) (recv (('call from _) (reply from 'ok))) (serve-calls))
  (register! 'gateway (spawn serve-calls))
  ({"spawn" if IS_CONTROL else "async"} 'c0 (lambda () (register! 'feed (self)) (serve-calls)))""")
cluster.start_machines("c", options=["--load", str(program_path), "--drain-timeout=5"])


def call_names() -> str:
    return cluster.connect_client().evaluate_source("""
      (map (lambda (name) (let ((pid (whereis name 'c0))) (and pid (call pid 'get))))
           '(gateway feed))""")


wait_until(lambda: call_names() == "(ok ok)", 5)
check_equal("the replies before the restart", "(ok ok)", call_names())
send_signal([cluster.get_node_pid("c0")], signal.SIGTERM)
wait_until(lambda: not cluster._groups["c"].get_status()["nodes"][0]["up"], 30)
cluster.restart_node("c0")
wait_until(lambda: call_names() == "(ok ok)", 5)
check_equal("the replies after the restart", "(ok ok)", call_names())
