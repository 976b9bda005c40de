# Group lists exited member

- **Found by:** an independent model tester.
- **Symptom:** With packets between servers dropped, `group-members` listed a process whose exit the caller had seen.
- **Cause:** An exit does not wait for the caches, and the registrar served its copy for 1.5 s.
- **Fix:** The registrar answers only for nodes without members. The lookup asks the others directly.
- **Cost:** A second round trip, and one request per node with members. A lookup waits for the failure timeout of a paused node with
  members.
- **Tests:** tests/cases/messages/group_lists_exited_member.py
