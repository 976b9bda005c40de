# A read failed in a split although the client reached a quorum

- **Found by:** an independent model tester.
- **Symptom:** With a drop in flight to a host in the minority, `(datasets)` raised node-down.
- **Cause:** The client changed hosts only after that write had timed out, and could then return to a machine
  that it had just left.
- **Fix:** It changes at once, and still takes the write's result from the former host. It selects the machine
  that it has tried least recently.
- **Test:** `tests/cases/catalog/known_catalog_read_fails_in_split.py`
