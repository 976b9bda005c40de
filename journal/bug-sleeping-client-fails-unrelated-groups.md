# A sleeping client failed unrelated groups

- **Found by:** an independent model tester.
- **Symptom:** While a client in 500 groups slept, `group-members` raised for 14 of 200 other groups.
- **Cause:** Servers knew only in which of 8,192 hash buckets a node had members.
- **Fix:** They keep the whole 64-bit hash of each name.
- **Cost:** Every server keeps about 16 bytes for each group of each node. A node's first join of a group always sends a frame to
  every server; before, that stopped once its buckets were full.
- **Tests:** `tests/cases/messages/sleeping_client_fails_unrelated_groups.py`
