# DATA2, DATA17 (docs/storage.md#two-machines): with three stores on two machines, a put that
# returns survives the loss of the machine that has two of them, also if the node of the other had
# crashed. The control omits that crash.
# case: timeout=90 severity=1
from harness import (ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, NodeGroup, check_equal,
                     run_alate, wait_until)

cluster = Cluster("ab", has_namespaces=True)
address, prefix = cluster._hosts["a"]
second_store = NodeGroup([*prefix, ALATE], TEMPORARY_DIRECTORY / "second")
cluster._groups["s"] = second_store
try:
    second_store.start_nodes(1, 9100, "--name-prefix=s", "--machine=a", f"--listen-host={address}",
                             "--threads=2", "--join", cluster._get_addresses("a"))
finally:
    cluster._register_cleanup("s")
cluster._hosts["s"], cluster._ports["s"] = cluster._hosts["a"], 9100
client = cluster.connect_client()
VALUES = {"small": "1", "large": "(iota 3000)"}


def list_confirmed_puts(period: str) -> list[tuple[str, str]]:
    return [(f"'({period} {name})", value) for name, value in VALUES.items()
            if client.evaluate_source(
                f"(capture-error (dataset-put! '({period} {name}) {value}) 'stored)") == "stored"]


puts = list_confirmed_puts("healthy")
check_equal("confirmed puts", len(VALUES), len(puts))
if not IS_CONTROL:
    cluster.kill_node("b0")
puts += list_confirmed_puts("crashed")
with cluster.partition_hosts("b", "axy"):
    puts += list_confirmed_puts("partitioned")
    cluster.kill_machines("asb")

cluster.wait_for_exit("b")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
cluster.start_machines("b")
client = cluster.connect_client()


def list_lost_names() -> list[str]:
    return [name for name, value in puts if client.evaluate_source(
        f"(capture-error (equal? (dataset-ref {name}) {value}))") != "#t"]


wait_until(lambda: not list_lost_names(), 10)
check_equal("confirmed puts that are lost", [], list_lost_names())
