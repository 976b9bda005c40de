# OPS4 (docs/operations.md#a-program-on-every-node): processes are adopted only if "the drain moved
# all of its processes and names". Otherwise the program runs again.
# The SIGTERM of c0 moves the gateway, but not the calibrator, which is inside `gradient`. While c0
# is away, the other servers get a rolling restart. c0 then logs `load_adopted`, and the calibrator
# never runs again. The control omits the rolling restart.
# Cause (read in the code): that a drain was incomplete is only in reports_by_node_hash_ of the
# servers that ran then (node/components/startup_component.cpp). It does not move with the
# processes, and without a report they count as adoptable.
# case: severity=2 timeout=90
import signal

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until, write_file

program_path = write_file("gateway.scm", """
  (define (serve-calls) (recv (('call from _) (reply from 'ok))) (serve-calls))
  (when (eq? (current-node) 'c0)
    (register! 'gateway (spawn serve-calls))
    (register! 'calibrator (spawn (lambda () (gradient (lambda (rate) (sleep 999) rate) 1.0)))))""")
cluster = Cluster("ab", node_count=2)
cluster.start_machines("c", options=["--load", str(program_path), "--drain-timeout=3"])


def terminate_node(node: str) -> None:
    send_signal([cluster.get_node_pid(node)], signal.SIGTERM)
    wait_until(lambda: not cluster._groups[node[0]].get_status()["nodes"][int(node[1])]["up"], 30)


def find_names() -> str:
    return cluster.connect_client().evaluate_source(
        "(map (lambda (name) (pid? (whereis name 'c0))) '(gateway calibrator))")


check_equal("the names before the restart", "(#t #t)", find_names())
terminate_node("c0")
for node in [] if IS_CONTROL else ["a0", "a1", "b0", "b1", "c1"]:
    terminate_node(node)
    cluster.restart_node(node)
cluster.restart_node("c0")
wait_until(lambda: find_names() == "(#t #t)", 5)
check_equal("the names after the restart", "(#t #t)", find_names())
