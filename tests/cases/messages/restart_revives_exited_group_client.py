# A client that has exited fails no lookup on a machine that has missed the exit. The client
# exits while a and b are running. Machine c, which is down then, returns after a rolling restart of
# a and b. In the control, a and b are not restarted.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

GROUP_COUNT = 24

cluster = Cluster("abc")
subscriber = cluster.connect_client()
subscriber.run_setup(f"""
  (define groups
    (map (lambda (index) (string->symbol (number->string index))) (iota {GROUP_COUNT})))
  (for-each group-join! groups)""")
groups = subscriber.evaluate_source("groups")
time.sleep(2)
cluster.stop_machines("c")
subscriber.submit_source("(exit 0)")
subscriber.process.wait()
for machine in "" if IS_CONTROL else "ab":
    cluster.stop_machines(machine)
    cluster.start_machines(machine)
cluster.start_machines("c")
time.sleep(5)
check_equal("the number of lookups that raise", "0",
            cluster.connect_client(user="bob").evaluate_source(f"""
  (length (filter (lambda (group) (captured-error? (capture-error (group-members group))))
                  '{groups}))""", 60))
