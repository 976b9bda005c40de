# A `cluster start --join` that fails, because its --load file does not exist, leaves
# the cluster of one machine able to store datasets and job results.
# case: timeout=120 severity=2
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("a", has_namespaces=True)
if not IS_CONTROL:
    address, prefix = cluster._hosts["y"]
    result = run_alate("cluster", "start", "--nodes=1", "--load=missing.scm", "--machine=b",
                       f"--dir={TEMPORARY_DIRECTORY / 'b'}", f"--listen-host={address}",
                       f"--join={cluster._get_addresses('a')}", prefix=prefix)
    check_equal("exit status of the start with a missing file", 1, result.returncode)
client = cluster.connect_client()
source = "(capture-error (dataset-put! 'prices (iota 10000)) 'stored)"
wait_until(lambda: client.evaluate_source(f"(sleep 3) {source}") == "stored", 70)
check_equal("result of a put", "stored", client.evaluate_source(source))
