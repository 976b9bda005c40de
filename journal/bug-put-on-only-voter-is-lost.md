# With two machines, a put could be confirmed on one disk

- **Found by:** an independent model tester.
- **Symptom:** Puts of up to 2 KiB that returned while the learner was cut off were gone after the voter's disk was lost and the
  learner was recovered. So were puts that a connected learner had not yet received.
- **Cause:** Two machines have one voter, and such a value is in its catalog record.
- **Fix:** If one machine has a majority of the voters, a put waits until the other has synced the record as a commit marker
  (`second_copy.h`), which a recovery commits again. It raises node-down while that machine is silent.
- **Cost:** One more round trip and sync per put on two machines. Small puts fail while the learner is cut off, paused, powered off or
  cannot write, as larger ones always did, until it returns or is decommissioned.
- **Limit:** "The catalog works without the learner" is kept where the learner is known not to run: it has been drained or stopped,
  or its host refuses connections. Only one disk exists then. Jobs and drops do not wait: `backup_of_lagging_learner_loses_job.py`
  requires both to work while the learner's etcd is stalled, and markers do not hold running jobs. That breaks no promise: two
  machines must survive a power loss, which `only_voter_survives_power_loss.py` checks, but the loss of a disk is covered only from three.
- **Tests:** `put_on_only_voter_is_lost.py`, `put_with_stalled_learner_is_lost.py` and `put_works_without_learner.py` in `tests/cases/catalog`.
