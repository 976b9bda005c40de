# While restarted machines wait for a member, each node-down error names that member.
# This includes those of listings and groups. The control uses dataset-ref.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_condition

SOURCES = ["(datasets)", "(jobs)", "(group-members 'pricers)", "(group-join! 'pricers)"]
cluster = Cluster("abc")
cluster.stop_machines("abc")
cluster.start_machines("ab")
for source in ["(dataset-ref 'prices)"] if IS_CONTROL else SOURCES:
    output = cluster.run_command("eval", source).stdout
    check_condition("cluster resume c" in output, f"an error from {source} that names c", output)
