# A client read a dataset that a restarted quorum had dropped

- **Found by:** an independent model tester.
- **Symptom:** Two of three machines were stopped, and restarted behind a partition. A client of the third read a dataset long after its drop.
- **Cause:** The exit of their former servers counted forever.
- **Fix:** A voter that neither answers nor refuses connections is silent, whatever its former servers did.
- **Cost:** `dataset-ref` on a client raises node-down while a stopped quorum is powered off.
- **Test:** `tests/cases/datasets/client_reads_drop_of_restarted_quorum.py`
