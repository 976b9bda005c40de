# With two machines, `group-members` raised for 5 minutes after either failed

- **Found by:** the model that fixed [joins in a partition](bug-group-join-during-partition-not-listed.md), which caused it.
- **Symptom:** Lookups raised also for groups without a member on the failed machine.
- **Cause:** A lookup needs more than half of the machines that may be alive.
- **Fix:** Partial. A lookup does not count a machine whose host refuses the catalog's connections. Without a router, its nodes can tell
  nobody of a join. That covers every crash that leaves the kernel running, and a reboot.
- **Cost:** As for puts, a firewall that rejects connections looks like a crash. A lookup can then omit a member that joined behind it.
- **Still open:** A power loss. Take three histories, in which a group has its only member on a:
  1. b loses power, and a looks the group up.
  2. a loses power, and a process that is restarted on b joins the group.
  3. The link fails. The process on b joins, and then a looks the group up.

  a gets the same packets in 1 and 3, and b in 2 and 3. If the lookup of 1 and the join of 2 both return, so do those of 3, and the list
  omits a confirmed member. So one of them must raise or wait.
- **Rejected:** Giving the tie to lookups, or to a fixed machine, fails the join of history 2, which ends a service during its failover.
- **Tests:** `group_lookup_fails_after_crash_of_second_machine.py` in `tests/cases/messages`;
  `group_lookup_fails_after_power_loss_of_second_machine.py` is an expected failure.
