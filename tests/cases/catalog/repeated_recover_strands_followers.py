# If `cluster recover` is run twice on one machine, the others still become voters of
# the new cluster after `cluster recover --follow`. The second run may instead be refused.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("abc", has_namespaces=True)


def recover_machine(machine, *options):
    return run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)


def count_live_voters():
    return [cluster._groups[machine].get_status()["catalog"]["live_voters"] for machine in "abc"]


cluster.stop_machines("abc")
for _ in range(1 if IS_CONTROL else 2):
    recover_machine("a")
for machine in "bc":
    check_equal("exit status of --follow", 0, recover_machine(machine, "--follow").returncode)
cluster.start_machines("abc")
wait_until(lambda: count_live_voters() == [3, 3, 3], 15)
check_equal("live voters that a, b and c report", [3, 3, 3], count_live_voters())
