# A client without a server read a dropped dataset indefinitely

- **Found by:** An independent model tester.
- **Symptom:** `dataset-ref` returned the value 12 s after the drop.
- **Cause:** A failed refresh left the cached record usable.
- **Fix:** A client reads a value only if a server or the catalog has confirmed its existence in the last 2 s. A steady
  reader refreshes it in the background. The placement of tasks does not expire.
- **Cost:** The first read after 2 s of no use takes a round trip, and raises node-down if no server is reachable.
- **Test:** `tests/cases/datasets/partitioned_client_reads_dropped_dataset.py`.
