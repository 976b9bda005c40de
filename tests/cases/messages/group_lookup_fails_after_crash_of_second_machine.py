# After every process of one of two machines is killed, `group-members` lists a group whose members
# are on the other. Without the catalog's voter, that needs 'reachable.
# case: timeout=90 severity=2
from two_machine_groups import check_lookup_after_failure

for machine in "ab":
    check_lookup_after_failure(machine, is_power_loss=False)
