# Machine c is lost and replaced by an empty one with its label. `decommission c`,
# meant for the lost one, does not silently leave three running machines with one voter. The command
# may instead fail.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_condition, wait_until

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000))")
cluster.kill_machines("c")
if IS_CONTROL:
    cluster.run_command("decommission", "c", "--timeout=20")
cluster.start_machines("c", is_empty=True)
if not IS_CONTROL:
    print(cluster.run_command("decommission", "c", "--timeout=20").stdout.strip())


def get_catalog_status() -> dict:
    return cluster._groups["a"].get_status()["catalog"]


check_condition(wait_until(lambda: get_catalog_status()["live_voters"] == 3, 10),
                "3 live voters", get_catalog_status())
