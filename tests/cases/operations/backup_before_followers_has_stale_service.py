# OPS11, SVC3 (docs/operations.md#recovery): a machine whose log lacks 20 confirmed calls is
# recovered. A backup before the others have followed fails, or has those calls. In the control,
# they follow first.
# case: severity=3 timeout=90
import sys

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, check_equal,
                     run_alate)

cluster = Cluster("abc")


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_condition(result.returncode == 0, "a recovery", result.stdout)


client = cluster.connect_client()
client.run_setup("""
  (service-start! 'ledger 0 (lambda (key total amount) (values total (+ total amount))))
  (service-call 'ledger 'acme 1)""")
cluster.stop_machines("a")
client.run_setup("(for-each (lambda (_) (service-call 'ledger 'acme 1)) (iota 20)) (sleep 2)")
cluster.stop_machines("bc")
recover_machine("a")
cluster.start_machines("a")
if IS_CONTROL:
    for machine in "bc":
        recover_machine(machine, "--follow")
    cluster.start_machines("bc")
    cluster.connect_client().run_setup("(service->alist 'ledger)")
backup_directory = TEMPORARY_DIRECTORY / "backup"
if cluster.run_command("backup", backup_directory).returncode != 0 and not IS_CONTROL:
    sys.exit(0)

cluster.stop_machines("".join(cluster._groups))
cluster.start_machines("d")
result = cluster.run_command("restore", backup_directory)
check_condition(result.returncode == 0, "a restore", result.stdout)
check_equal("the restored states", "((acme . 21))",
            cluster.connect_client().evaluate_source("(service->alist 'ledger)"))
