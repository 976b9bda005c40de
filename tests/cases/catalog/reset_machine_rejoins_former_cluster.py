# Machines that were decommissioned and reset "to join another cluster" make a new
# cluster when they start with a --join list of their own addresses. They do not take the id of the
# former cluster, which is not in that list, serve its datasets, or end its running jobs.
# case: severity=1
import time

from harness import (ALATE, IS_CONTROL, PRELUDE, TEMPORARY_DIRECTORY, Cluster, NodeGroup,
                     check_equal, run_alate)

cluster = Cluster("abcd", has_namespaces=True)
for machine in "cd":
    check_equal("exit status", 0, cluster.run_command("decommission", machine).returncode)
    cluster.drain_node(f"{machine}0")
    cluster.stop_machines(machine)
    run_alate("cluster", "reset", "--dir", cluster._directories[machine])
client = cluster.connect_client()
client.run_setup(f"""
(dataset-put! 'prices 'production)
(job-submit 'report (lambda ()
                      (close-port (open-output-file "{TEMPORARY_DIRECTORY}/report"))
                      (sleep 15)
                      42))""")

if IS_CONTROL:
    # The former cluster has never known these ports.
    cluster._ports.update(c=9100, d=9101)
former_groups, cluster._groups = cluster._groups, {}
for machine in "cd":
    address, prefix = cluster._hosts[machine]
    group = cluster._groups[machine] = NodeGroup([*prefix, ALATE], cluster._directories[machine])
    try:
        group.start_nodes(1, cluster._ports[machine], f"--name-prefix={machine}",
                          f"--machine={machine}", f"--listen-host={address}", "--threads=2",
                          "--join", cluster._get_addresses("cd"))
    finally:
        cluster._register_cleanup(machine)
time.sleep(2)
cluster_ids = {group.get_status()["catalog"]["cluster_id"]
               for group in (former_groups["a"], cluster._groups["c"])}
listing = cluster.run_command("eval", PRELUDE + "(list (nodes) (datasets))").stdout.strip()
check_equal("number of cluster ids, nodes and datasets of the new cluster, job of the former one",
            (2, "((c0 d0) ())", "42"),
            (len(cluster_ids), listing,
             client.evaluate_source("(capture-error (job-result 'report))")))
