# A `--load` program lists a group while the machines of a stopped cluster start in turn. The
# control keeps two machines running.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal, wait_until, write_file

program_path = write_file("service.scm", """
  (when (null? (group-members 'service))
    (call (spawn (lambda ()
                   (group-join! 'service)
                   (recv (('call from _) (reply from #t)))
                   (sleep 9999)))
          'join))""")
cluster = Cluster("abc")
cluster.stop_machines("a" if IS_CONTROL else "abc")
cluster.start_machines("a", options=[f"--load={program_path}"])
cluster.start_machines("" if IS_CONTROL else "bc")
client = cluster.connect_client()
COUNT_MEMBERS = "(length (group-members 'service))"
wait_until(lambda: client.evaluate_source(COUNT_MEMBERS) == "1", 10)  # It awaits the quorum.
check_equal("the number of members", "1", client.evaluate_source(COUNT_MEMBERS))
