# After a forced recovery, the lost machines of the former cluster fail no lookup, and a client that
# has kept running is listed. In the control, those machines have no members.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

COUNT_MEMBERS = "(capture-error (length (group-members 'desks)))"

cluster = Cluster("abc")
subscriber = cluster.connect_client()
subscriber.run_setup(f"""
  (define (serve) (group-join! 'desks) (recv (('call from _) (reply from #t))) (recv))
  (for-each (lambda (node) (call (spawn-daemon node serve) 'join))
            {"'(a0)" if IS_CONTROL else "(nodes)"})
  (group-join! 'desks)
  (sleep 1)""")
cluster.kill_machines("abc")
cluster.wait_for_exit("a")
result = run_alate("cluster", "recover", "--dir", cluster._directories["a"])
check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
cluster.start_machines("a")
observer = cluster.connect_client(user="bob")
wait_until(lambda: observer.evaluate_source(COUNT_MEMBERS) == "1", 15)
check_equal("the number of members", "1", observer.evaluate_source(COUNT_MEMBERS))
