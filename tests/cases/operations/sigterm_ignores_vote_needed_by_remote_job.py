# OPS3 (docs/operations.md#stopping-a-node): SIGTERM drains "for as long as a job that cannot be
# rerun needs the node or its vote".
# A job on c0 has begun an effect, and needs 12 s more. The operator stops the machines in turn, as
# by `systemctl stop`. The SIGTERM of b0 logs that the catalog needs its vote, but exits after 3 s.
# The job then cannot record its result, so the SIGTERM of c0 never ends, and a kill of c0 fails
# the job. In the control, c0 gets its SIGTERM together with b0, and b0 does wait.
# Cause (read in the code): CatalogService::is_needed_by_remote_job (cluster/catalog/
# catalog_service.cpp) sees only the jobs of servers that are themselves draining.
# case: severity=2 timeout=90
import signal
from pathlib import Path

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, send_signal,
                     wait_until)

EXIT_TIMEOUT = 30
output_path = TEMPORARY_DIRECTORY / "report"
cluster = Cluster("cab")
pids = {machine: cluster.get_node_pid(f"{machine}0") for machine in "abc"}
cluster.run_command("drain", "a0", "b0", "--timeout=1")
cluster.connect_client().run_setup(f"""
  (job-submit 'eod (lambda ()
    (call-with-output-file "{output_path}" (lambda (port) (write (current-node) port)))
    (sleep 12)))""")
cluster.run_command("undrain", "a0", "b0")
check_condition(wait_until(lambda: output_path.exists() and output_path.read_text() == "c0", 10),
                "a job on c0", "none")


def terminate_machines(machines: str) -> None:
    send_signal([pids[machine] for machine in machines], signal.SIGTERM)
    for machine in machines:
        has_exited = wait_until(lambda: not Path(f"/proc/{pids[machine]}/fd/0").exists(),
                                EXIT_TIMEOUT)
        check_condition(has_exited, f"{machine}0 exits after the end of the job",
                        [line for line in cluster.read_logs().splitlines()
                         if "job eod" in line or "a vote" in line])
    cluster.stop_machines(machines)


for machines in ["a", "bc"] if IS_CONTROL else ["a", "b", "c"]:
    terminate_machines(machines)
