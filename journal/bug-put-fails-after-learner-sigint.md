# SIGINT to the learner's nodes counted as a crash

- **Found by:** a model tester.
- **Symptom:** With two machines, puts raised after the learner was powered off.
- **Cause:** A router that outlived its nodes always reported a failure.
- **Fix:** A node records its stop in its start record. The router reports a stop if every node has done so.
- **Cost:** A third field in `NAME.start`.
- **Test:** `tests/cases/catalog/put_fails_after_learner_sigint.py`
