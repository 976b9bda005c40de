# A put was confirmed on one disk between the learner's removal and its addition

- **Found by:** a model tester.
- **Symptom:** With two machines, a recovery on the learner lacked confirmed puts. The state lasted if the learner became silent after it had retired.
- **Cause:** A put needed a second copy only if the member list had a second machine.
- **Fix:** The leader keeps the removed store in `MemberList::removed_store_id`, which is saved and sent with the list. Gateways report it as a
  learner that is down.
- **Cost:** Puts raise while that machine is unreachable, as they do before its removal. `member.json` has one more field in that state.
- **Test:** `tests/cases/catalog/put_during_learner_replacement_is_lost.py`, `put_after_learner_removal_is_lost.py`, `local_member_test.cpp`
