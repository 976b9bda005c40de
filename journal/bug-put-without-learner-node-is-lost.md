# A put was confirmed on one disk after the learner's node had crashed

- **Found by:** an independent model tester.
- **Symptom:** The node crashed, its machine was then cut off, and a recovery there lacked confirmed puts.
- **Cause:** The fix in `bug-put-on-only-voter-is-lost.md` took the exit of the nodes for a stop of the machine.
- **Fix:** Only the supervisor's evidence counts as a stop. While the learner has no server, a put waits until it reports the revision.
- **Cost:** Up to a second per put in that state.
- **Limit:** With three stores on two machines, a put does not wait for a live voter whose nodes are down.
- **Test:** `tests/cases/catalog/put_without_learner_node_is_lost.py`
