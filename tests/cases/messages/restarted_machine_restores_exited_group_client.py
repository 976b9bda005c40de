# If a client with group members exits while a machine is down, lookups must not need that client
# after the restart. The control keeps the machine running.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
for machine in "ac":
    subscriber = cluster.connect_client()
    subscriber.run_setup("(group-join! 'subscribers) (sleep 0.5)")
    if not IS_CONTROL:
        cluster.kill_machines(machine)
    subscriber.process.stdin.close()
    subscriber.process.wait(timeout=30)
    if not IS_CONTROL:
        cluster.start_machines(machine)
    check_equal("the distinct results of the servers", "(())",
                cluster.connect_client().evaluate_source("""
      (delete-duplicates
        (map (lambda (node)
               (run-on-node node (lambda () (capture-error (group-members 'subscribers)))))
             (nodes)))"""))
