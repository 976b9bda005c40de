# SVC5, OPS7, OPS11 (docs/operations.md#recovery): services and backups wait only for the machines
# that may have data from before a recovery. After all have followed, new machines join and are
# stopped at once. After a rolling restart of the others, services must still answer, but they raise
# "start or decommission these machines". In the control, each new machine runs for 3 s.
# Cause (read in the code): AdoptionRegistry::read_pending_machines (cluster/storage/recovery/
# adoption_registry.cpp) awaits every registered store, also one that was registered after the
# recovery. Its adoption is recorded only by a later tick.
# case: severity=2 timeout=90
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

cluster = Cluster("abc")
cluster.connect_client().run_setup("""
  (service-start! 'ledger 0 (lambda (key total amount) (values total (+ total amount))))
  (service-call 'ledger 'acme 1)""")
cluster.stop_machines("cba")
for machine in "abc":
    options = [] if machine == "a" else ["--follow"]
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_condition(result.returncode == 0, "a recovery", result.stdout)
    cluster.start_machines(machine)
cluster.connect_client().run_setup("(service->alist 'ledger)")

for machine in "de":
    cluster.start_machines(machine)
    time.sleep(3 if IS_CONTROL else 0)
    cluster.stop_machines(machine)
    time.sleep(2)
for machine in "abc":
    cluster.restart_node(f"{machine}0")
check_equal("the states", "((acme . 1))",
            cluster.connect_client().evaluate_source("(service->alist 'ledger)", 45))
