# A recovered cluster has all the surviving files. That includes one on a machine that had
# been down for over 60 s, whose replica was replaced on machines that were then lost.
# case: timeout=180 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("abcde", has_namespaces=True)


def recover_machine(machine, *options):
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)


def list_machines_with_replica():
    return [machine for machine in "abcde"
            if any(cluster._directories[machine].glob("data/files/replicas/*"))]


cluster.connect_client().run_setup("(dataset-put! 'prices (iota 10000)) (sleep 1)")
follower = list_machines_with_replica()[0]
cluster.stop_machines(follower)
time.sleep(0 if IS_CONTROL else 70)
[recovered, *_] = sorted(set("abcde") - set(list_machines_with_replica()))
cluster.kill_machines("abcde".replace(follower, ""))
time.sleep(1)

recover_machine(recovered)
recover_machine(follower, "--follow")
cluster.start_machines(recovered + follower)
time.sleep(5)
cluster.stop_machines(follower + recovered)
cluster.start_machines(recovered + follower)
print(f"{follower} still has its replica: {follower in list_machines_with_replica()}")
check_equal("length of the dataset", "10000", cluster.connect_client().evaluate_source(
    "(capture-error (with-dataset 'prices length))"))
