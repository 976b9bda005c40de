# A backup that is recovered and started while the original cluster runs stays apart from it: the
# original's nodes still restart, and the copy stops dialing their addresses.
# case: timeout=120 severity=2
import shutil

from harness import TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("abc", has_namespaces=True)
cluster.stop_machines("c")
copy_path = cluster._directories["d"] = TEMPORARY_DIRECTORY / "d"
shutil.copytree(cluster._directories["c"] / "data", copy_path / "data")
cluster.start_machines("c")
result = run_alate("cluster", "recover", "--dir", copy_path)
check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
original_groups, cluster._groups = cluster._groups, {}
cluster.start_machines("d")
cluster._groups = original_groups
cluster.restart_node("b0")
check_equal("the copy has stopped dialing the original", True, wait_until(
    lambda: "former_addresses" not in (copy_path / "data/member.json").read_text(), 30))
cluster.connect_client().run_setup("(dataset-put! 'prices 'production)")
