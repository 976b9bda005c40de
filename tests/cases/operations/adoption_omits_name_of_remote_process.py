# OPS4 (docs/operations.md#a-program-on-every-node): after a restart, either the --load program's
# processes are adopted and "their names are registered on this node again", or the program runs.
# The program starts a local gateway, and a feed on a0, and registers both on its node. After
# SIGTERM and a restart, the log has `load_adopted` and the feed still runs, but (whereis 'feed 'c0)
# is #f, also after each further restart. The control spawns the feed locally.
# Cause (read in the code): StartupComponent::describe_moved_processes (node/components/
# startup_component.cpp) lists only names whose process a drain has moved. The drain moves the
# name of a remote process to that process's node, and nothing marks the run as incomplete.
# case: severity=2 timeout=60
import signal

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until, write_file

cluster = Cluster("ab")
program_path = write_file("gateway.scm", f"""
  (define (serve-calls) (recv (('call from _) (reply from 'ok))) (serve-calls))
  (register! 'gateway (spawn serve-calls))
  (register! 'feed (spawn '{"c0" if IS_CONTROL else "a0"} serve-calls))""")
cluster.start_machines("c", options=["--load", str(program_path)])


def call_names() -> str:
    return cluster.connect_client().evaluate_source("""
      (map (lambda (name) (let ((pid (whereis name 'c0))) (and pid (call pid 'get))))
           '(gateway feed))""")


check_equal("the replies before the restart", "(ok ok)", call_names())
send_signal([cluster.get_node_pid("c0")], signal.SIGTERM)
wait_until(lambda: not cluster._groups["c"].get_status()["nodes"][0]["up"], 30)
cluster.restart_node("c0")
wait_until(lambda: call_names() == "(ok ok)", 5)
check_equal("the replies after the restart", "(ok ok)", call_names())
