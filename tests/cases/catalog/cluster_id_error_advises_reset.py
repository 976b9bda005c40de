# After `cluster recover`, a machine with the old id "is refused until step 3 is run on it".
# The refusal names that step, `recover --follow`. It does not advise only `cluster reset`, which
# deletes files that may exist nowhere else. The control runs step 3 first.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition, run_alate

cluster = Cluster("ab", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000)) (sleep 1)")
cluster.stop_machines("ba")
run_alate("cluster", "recover", "--dir", cluster._directories["a"])
cluster.start_machines("a")
directory = cluster._directories["b"]
if IS_CONTROL:
    run_alate("cluster", "recover", "--follow", "--dir", directory)
address, prefix = cluster._hosts["b"]
try:
    result = run_alate("cluster", "start", "--nodes=1", "--threads=2", "--dir", directory,
                       "--name-prefix=b", "--machine=b", f"--listen-host={address}",
                       "--join", cluster._get_addresses("a"), prefix=prefix)
finally:
    run_alate("cluster", "stop", "--dir", directory)
check_condition(result.returncode == 0 or "--follow" in result.stdout,
                "a start, or an error that names `recover --follow`", result.stdout)
