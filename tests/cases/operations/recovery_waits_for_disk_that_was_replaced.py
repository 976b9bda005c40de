# OPS5, OPS7 (docs/operations.md#recovery): the disk of b is replaced, and within a minute the
# cluster stops. After a recovery that b and c follow, services do not wait for the former disk. The
# control keeps the disk.
# case: severity=2 timeout=90
from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

cluster = Cluster("abc")
cluster.connect_client().run_setup("""
  (service-start! 'ledger 0 (lambda (key total amount) (values total (+ total amount))))
  (service-call 'ledger 'acme 1)""")
cluster.stop_machines("b")
cluster.start_machines("b", is_empty=not IS_CONTROL)
cluster.connect_client().run_setup("(sleep 3)")
cluster.stop_machines("cba")
for machine in "abc":
    options = [] if machine == "a" else ["--follow"]
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_condition(result.returncode == 0, "a recovery", result.stdout)
    cluster.start_machines(machine)
check_equal("the states", "((acme . 1))",
            cluster.connect_client().evaluate_source("(service->alist 'ledger)", 45))
