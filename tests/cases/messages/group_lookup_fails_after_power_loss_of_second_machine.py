# After a power loss on one of two machines, `group-members` lists a group whose members are on the
# other.
# case: severity=2
from two_machine_groups import check_lookup_after_failure

check_lookup_after_failure("b", is_power_loss=True)
