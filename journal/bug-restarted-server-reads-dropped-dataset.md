# A server that restarted in a partition gave a dropped dataset to a client

- **Found by:** the model that fixed `bug-partitioned-server-reads-dropped-dataset.md`.
- **Symptom:** A new client on its side read a value that had been dropped while the server was stopped.
- **Cause:** It counted silent stores from membership, which is empty after a restart.
- **Fix:** The catalog's voters, which the store has on disk, count as silent until membership has a record of them.
  Tasks on such a server still get the value, because they must work without a quorum.
- **Cost:** After a restart of a minority, `dataset-ref` on a client raises node-down. `with-dataset` works.
- **Test:** `tests/cases/datasets/restarted_server_reads_dropped_dataset.py`
