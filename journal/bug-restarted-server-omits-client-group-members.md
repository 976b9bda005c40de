# Restarted server omits client group members

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: `group-members` raises while a live client with members is unreachable, also after an unrelated
  server has restarted. The client joined before the partition. The control omits the restart.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/messages/restarted_server_omits_client_group_members.py`, an expected failure.
