# Once `job-drop!` has returned, the same client never gets the job's result again, also
# if one machine is cut off from the other two and those pause for 1 s.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

READ = "(guard (raised (#t 'raised)) (job-result 'report))"
cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(job-result (job-submit 'report (lambda () 42))) (sleep 1)")
with cluster.partition_hosts("" if IS_CONTROL else "c", "ab"):
    time.sleep(8)
    client.run_setup("(job-drop! 'report) (sleep 3)")
    check_equal("job-result after the drop", "raised", client.evaluate_source(READ))
    with pause_processes([cluster.get_node_pid("a0"), cluster.get_node_pid("b0")]):
        client.submit_source(READ)
        time.sleep(1)
    check_equal("job-result during the pause", "raised", client.read_output())
