# With two machines, `group-members` raised for 5 minutes after either failed

- **Found by:** the model that fixed [joins in a partition](bug-group-join-during-partition-not-listed.md), which caused it.
- **Symptom:** Lookups raised also for groups without a member on the failed machine.
- **Cause:** A lookup needs more than half of the machines that may be alive.
- **Failed attempt:** A lookup did not count a machine whose host refused the catalog's connections. That
  [omitted members](bug-group-lookup-omits-member-after-crash-of-witness.md), and was reverted.
- **Still open:** Take three histories, in which a group has its only member on a:
  1. b loses power, and a looks the group up.
  2. a loses power, and a process that is restarted on b joins the group.
  3. The link fails. The process on b joins, and then a looks the group up.

  a gets the same packets in 1 and 3, and b in 2 and 3. If the lookup of 1 and the join of 2 both return, so do those of 3, and the list
  omits a confirmed member. So one of them must raise or wait.
- **Rejected:** Giving the tie to lookups, or to a fixed machine, fails the join of history 2, which ends a service during its failover.
- **Tests:** The expected failures `group_lookup_fails_after_crash_of_second_machine.py` and
  `group_lookup_fails_after_power_loss_of_second_machine.py` in `tests/cases/messages`
