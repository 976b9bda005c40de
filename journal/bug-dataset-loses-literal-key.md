# A dataset lost a literal key

- **Found by:** An independent model tester.
- **Symptom:** A procedure in a dataset, or from `thaw`, did not find its own literal in an `eq?` table.
- **Cause:** Both copied every literal that data reached, while the code kept referring to the original.
- **Fix:** A dataset keeps the literals of its code in place, as a send does. `thaw` promises a mutable copy, so it keeps only keys of `eq?` tables.
- **Cost:** A second copy of such a value. Such a key stays read-only after `thaw`.
- **Tests:** The cases `dataset_loses_literal_key` and `dataset_identity_survives_restart`.
