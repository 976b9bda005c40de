# A put failed in a split although its caller reached a quorum

- **Found by:** An independent model tester.
- **Symptom:** It blocked for 24 s and then named a healthy node as down.
- **Cause:** Each retry excluded one node, often the healthy one, and chose the same machine again.
- **Fix:** The caller counts failures for the machines of both the coordinator and the holder, and prefers those with
  the fewest.
- **Cost:** A machine gets fewer new holders for 10 s after a failure.
- **Test:** `tests/cases/datasets/put_fails_with_quorum_in_split.py`.
