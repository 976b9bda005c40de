# A cut-off server gave a dropped dataset to a client

- **Found by:** An independent model tester.
- **Symptom:** A new client on its side read the value 20 s after the drop.
- **Cause:** A server's cached record had no limit.
- **Fix:** A server marks its replies while enough stores for a quorum are silent, and the client then needs the
  catalog. Tasks on such a server still get the value: they must work without a quorum, and the server cannot tell
  whether one exists elsewhere.
- **Cost:** `dataset-ref` on a client raises node-down while most machines are silent and the catalog is unavailable.
  Machines that are known to have exited do not count.
- **Test:** `tests/cases/datasets/partitioned_server_reads_dropped_dataset.py`.
