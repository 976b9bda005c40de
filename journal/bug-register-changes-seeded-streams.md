# `register!` of a remote process shifts the random streams

- **Found by:** A model tester.
- **Symptom:** A seeded map gave other numbers on two nodes than alone.
- **Cause:** For a remote pid, `register!` spawns a helper, which took the seed of the next child.
- **Fix:** The helper takes no seed and no lineage. No other library procedure spawns depending on placement.
- **Cost:** A seeded program that registers a remote process gets other numbers than before, namely those of one node.
- **Failed attempts:** None.
- **Test:** `tests/cases/language/register_changes_seeded_streams.py`.
