# A restart prolongs the errors of `group-members`

- **Found by:** A model tester of the fix for [restarted servers](bug-restarted-server-omits-client-group-members.md), which caused it.
- **Symptom:** After the loss of a machine with members, and a restart of another server 150 s later, lookups raised for over 400 s instead of 300.
- **Cause:** The table that a starting server imports has no ages, so it starts a new timeout.
- **Fix:** A server's outage starts at the time in its gossiped record, and the table has the age of each client's outage.
- **Cost:** The encoding of the table has changed.
- **Failed attempts:** None.
- **Test:** `tests/cases/messages/restart_prolongs_group_outage.py`, `GroupScenario.NewServersDoNotRestartTheAbandonmentTimeout`.
