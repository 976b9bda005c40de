# A restart prolongs the errors of `group-members`

- **Found by:** A model tester of the fix for [restarted servers](bug-restarted-server-omits-client-group-members.md), which caused it.
- **Symptom:** After the loss of a machine with members, and a restart of another server 150 s later, lookups raised for over 400 s instead of 300.
- **Cause:** The table that a starting server imports has no ages, so it starts a new timeout.
- **Fix:** None yet. The bug that the import fixes was a wrong answer.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/messages/restart_prolongs_group_outage.py`, an expected failure.
