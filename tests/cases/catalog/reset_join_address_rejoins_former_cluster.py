# Nobody dials a decommissioned store that has stopped (docs/internals/catalog.md), also if it is in
# the --join list that the remaining machines were started with. So the first two machines, after
# decommission and reset, make a new cluster when they start with a --join list of their own
# addresses. They do not take the id of the former cluster or serve its datasets.
# case: severity=1
import time

from harness import (ALATE, IS_CONTROL, PRELUDE, TEMPORARY_DIRECTORY, Cluster, NodeGroup,
                     check_equal, run_alate)

# Machines c and d have a and b in their --join lists.
cluster = Cluster("abcd", has_namespaces=True)
for machine in "ab":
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
    cluster._ports.update(a=9100, b=9101)
former_groups, cluster._groups = cluster._groups, {}
for machine in "ab":
    address, prefix = cluster._hosts[machine]
    group = cluster._groups[machine] = NodeGroup([*prefix, ALATE], cluster._directories[machine])
    try:
        group.start_nodes(1, cluster._ports[machine], f"--name-prefix={machine}",
                          f"--machine={machine}", f"--listen-host={address}", "--threads=2",
                          "--join", cluster._get_addresses("ab"))
    finally:
        cluster._register_cleanup(machine)
time.sleep(2)
cluster_ids = {group.get_status()["catalog"]["cluster_id"]
               for group in (former_groups["c"], cluster._groups["a"])}
listing = cluster.run_command("eval", PRELUDE + "(list (nodes) (datasets))").stdout.strip()
check_equal("number of cluster ids, nodes and datasets of the new cluster, job of the former one",
            (2, "((a0 b0) ())", "42"),
            (len(cluster_ids), listing,
             client.evaluate_source("(capture-error (job-result 'report))")))
