# A client that has exited fails no lookup, also after a restart of every machine. The client
# exits while c is down, and then a and b are down together. In the control, b keeps running.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers) (sleep 2)")
cluster.stop_machines("c")
subscriber.submit_source("(exit 0)")
subscriber.process.wait()
machines = "a" if IS_CONTROL else "ab"
cluster.stop_machines(machines)
cluster.start_machines(machines + "c")
time.sleep(5)
check_equal("the lookup", "()", cluster.connect_client(user="bob").evaluate_source(
    "(guard (error ((node-down-error? error) 'node-down)) (group-members 'subscribers))"))
