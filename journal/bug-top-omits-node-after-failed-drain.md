# `alate top` omitted a node that stopped after a failed drain

- **Found by:** an independent model tester.
- **Symptom:** The node had lost a shared cell, and was not listed as down.
- **Cause:** A draining node that had exited counted as drained.
- **Fix:** A draining server gossips whether state remains on it.
- **Cost:** A new field in the member record.
- **Test:** `tests/cases/catalog/top_omits_node_after_failed_drain.py`
