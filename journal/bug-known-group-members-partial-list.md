# Known group members partial list

- **Found by:** an independent model tester.
- **Symptom:** `group-members` listed 2 of 3 live members, with no error, while one machine was cut off.
- **Cause:** Only the node of a member knows of it, and a lookup skips unreachable nodes.
- **Fix:** None.
- **Cost:** None.
- **Tests:** tests/cases/messages/known_group_members_partial_list.py
- **Not fixed:** a crash looks like a partition, so raising for any unreachable server would make every group unusable after a crash.
  Raising only for groups with members there needs each join replicated to other servers, which was not built.
