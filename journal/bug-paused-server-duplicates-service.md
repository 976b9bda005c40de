# A `--load` service ran twice after a pause of its server

- **Found by:** an independent model tester.
- **Symptom:** The drained node restarted during the pause, and both copies kept running.
- **Cause:** A server that did not answer counted as having no moved process.
- **Fix:** The node keeps asking each such server to stop them, which it does when it returns. Waiting instead
  would block every start while a machine is lost.
- **Cost:** The old copy's state is lost, and both run for about 100 ms after the return.
- **Still open:** In a partition, both run until it ends. `partitioned_server_duplicates_service` is an expected failure.
- **Test:** `tests/cases/catalog/paused_server_duplicates_service.py`
