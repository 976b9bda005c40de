# After a machine with most of the nodes crashes, its nodes are down and its jobs start again within
# about 5 s. The case allows 15 s. The catalog keeps its quorum. In the control the machine has one
# node.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

JOB_COUNT = 40

cluster = Cluster("a", has_namespaces=True, max_memory="256M")
cluster._node_count = 1 if IS_CONTROL else 30
cluster._hosts["b"], cluster._ports["b"] = cluster._network.add_host("b"), 9100
cluster.start_machines("b")
client = cluster.connect_client()
client.run_setup(
    f"(for-each (lambda (name) (job-submit name (lambda () (sleep 600)))) (iota {JOB_COUNT}))")
cluster.kill_machines("b")
time.sleep(15)
job_table = cluster.run_command("top", "--by=job", "--json").stdout
check_equal("number of listed nodes and of running jobs", ("1", JOB_COUNT),
            (client.evaluate_source("(length (nodes))"), job_table.count('"running"')))
