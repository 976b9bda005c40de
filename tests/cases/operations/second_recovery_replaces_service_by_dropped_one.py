# SVC1, SVC3, OPS7 (docs/operations.md#recovery): a first recovery adopts an upgrade that its log
# lacked. Machine c then stops, and the service is dropped, started again and called. When c follows
# a second recovery, the new service keeps its states. In the control, the log of the first recovery
# has the upgrade.
# case: severity=1 timeout=90
from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

cluster = Cluster("abc")


def recover_cluster() -> None:
    for machine in "abc":
        options = [] if machine == "a" else ["--follow"]
        result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
        check_condition(result.returncode == 0, "a recovery", result.stdout)
        cluster.start_machines(machine)


client = cluster.connect_client()
client.run_setup("(service-start! 'ledger 0 (lambda (key total amount) (values #t (+ total 1))))")
if not IS_CONTROL:
    cluster.stop_machines("a")
client.run_setup("""
  (for-each (lambda (_) (service-call 'ledger 'dropped 1)) (iota 500))
  (service-upgrade! 'ledger (lambda (key total amount) (values 'upgraded (+ total amount))))
  (service-call 'ledger 'dropped 1)
  (sleep 2)""")
cluster.stop_machines("".join(cluster._groups))
recover_cluster()

client = cluster.connect_client()
client.run_setup("(service->alist 'ledger) (sleep 2)")
cluster.stop_machines("c")
client.run_setup("""
  (service-drop! 'ledger)
  (service-start! 'ledger 1000 (lambda (key total amount) (values #t (+ total amount))))
  (service-call 'ledger 'acme 1)
  (sleep 2)""")
cluster.stop_machines("ba")
recover_cluster()
check_equal("the states", "((acme . 1001))",
            cluster.connect_client().evaluate_source("(service->alist 'ledger)", 45))
