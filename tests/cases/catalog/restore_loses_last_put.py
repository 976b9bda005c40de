# Copies of DIR/data from all machines, made after `cluster stop`, restore every put
# that returned before the stop.
# case: exclusive timeout=200 severity=1
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check_equal, run_alate

ROUND_COUNT = 6

cluster = Cluster("abc", has_namespaces=True)
for index in range(ROUND_COUNT):
    members = cluster._groups["a"].get_status()["catalog"]["members"]
    machines = [member["machine"] for member in sorted(members, key=lambda member: member["role"])]
    leader, follower, recovered = machines
    client = cluster.connect_client()
    client.run_setup(f"(sleep 1) (dataset-put! {index} (iota 10000))")
    if IS_CONTROL:
        time.sleep(2)
    with ThreadPoolExecutor() as pool:
        list(pool.map(cluster.stop_machines, machines))
    client.process.kill()

    for machine in machines:
        result = run_alate("cluster", "recover", "--dir", cluster._directories[machine],
                           *([] if machine == recovered else ["--follow"]))
        check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
    cluster.start_machines(recovered + follower + leader)
    check_equal(f"length of dataset {index}", "10000", cluster.connect_client().evaluate_source(
        f"(begin (sleep 2) (capture-error (with-dataset {index} length)))"))
