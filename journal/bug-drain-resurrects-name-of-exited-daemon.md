# `whereis` returned an exited daemon during a drain

- **Found by:** a model tester.
- **Symptom:** The caller had already received that daemon's `down` message.
- **Cause:** The destination kept the names that the source had announced until the next announcement.
- **Fix:** An exit, or the signal that reports it, removes them too. That missed a `down` message in a migrating mailbox, so the source also
  withdraws each name when it is removed.
- **Cost:** During a drain, each such signal visits the announced names.
- **Test:** `tests/cases/migration/drain_resurrects_name_of_exited_daemon.py`
