# `alate top` omitted crashed nodes of a machine that had partly returned

- **Found by:** An independent model tester.
- **Symptom:** After every node had crashed and one had returned, the others of its machine were missing instead of `down`.
- **Cause:** The catalog records of servers were read only for stores with no live node.
- **Fix:** They are read for every store.
- **Cost:** One catalog read per machine for each listing.
- **Failed attempts:** None.
- **Test:** `tests/cases/catalog/top_omits_crashed_nodes_of_restarted_machine.py`.
