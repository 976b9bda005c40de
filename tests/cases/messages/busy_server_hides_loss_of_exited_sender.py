# P1: if a sender on a server exits untold, and its node cannot deliver its message, its client
# should print that. A worker sends to a paused node, and exits. Before that node is killed, another
# user runs 20,000 short processes on the worker's node. The report then goes only to the node's
# log, because RecentExits has forgotten the client. In the control that user runs 200.
# case: severity=3 timeout=60
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("abc")
alice, bob = cluster.connect_client(), cluster.connect_client("bob")
alice.run_setup("(define receiver (spawn 'b0 (lambda () (recv)))) (process-info receiver)")
with pause_processes([cluster.get_node_pid("b0")]):
    alice.run_setup("(run-on-node 'a0 (lambda () (send receiver 'trade)))")
    bob.run_setup(f"""
      (do ((count 0 (+ count 1))) ((= count {200 if IS_CONTROL else 20000}))
        (run-on-node 'a0 current-node))""")
    time.sleep(5)
    cluster.kill_node("b0")
output = alice.evaluate_source("(sleep 8)")
check_condition("may have been lost" in output, "a report of the loss", repr(output))
