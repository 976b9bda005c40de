# Group lookups exceed max memory

- **Found by:** an independent model tester.
- **Symptom:** 2,000 concurrent lookups of a group of 20,000 took 1.3 GiB on the node of the members.
- **Cause:** Each lookup had its own reply and its own copy of the result.
- **Fix:** A node runs at most four lookups per group. Calls that wait share the next one, and its result.
- **Cost:** None.
- **Tests:** tests/cases/messages/group_lookups_exceed_max_memory.py
