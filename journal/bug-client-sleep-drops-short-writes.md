# Short writes exhausted the console backlog

- **Found by:** An independent model tester.
- **Symptom:** Output for a sleeping client was dropped after 0.2 MiB instead of 4 MiB.
- **Cause:** Each write was charged the size of its record.
- **Fix:** The backlog keeps writes in compact batches and limits their text. A second limit of 64 MiB bounds the
  overhead.
- **Cost:** A new encoding of console writes on the wire.
- **Test:** `tests/cases/output/client_sleep_drops_short_writes.py`.
