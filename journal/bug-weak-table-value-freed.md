# The cycle collector freed the value of a live weak-table entry

- **Found by:** An independent model tester.
- **Symptom:** Two boxes on different nodes that only a private weak table reached raised node-down after 10 s.
- **Cause:** The node collector reported its idle graph before it had marked the values of private weak tables.
- **Fix:** Whatever a heap with such a table refers to counts as in use in the idle graph. Marking it earlier would keep
  the keys that only their own values reach.
- **Cost:** A cycle across nodes under a dead key is freed only once the table has dropped the entry.
- **Test:** `tests/cases/values/weak_table_value_freed.scm`.
