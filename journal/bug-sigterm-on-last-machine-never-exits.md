# SIGTERM on the last machine never ended it

- **Found by:** a model tester.
- **Symptom:** The node waited forever for a job without effects that had returned after the loss of the quorum.
- **Cause:** Every job that was storing its outcome counted as one that cannot be rerun.
- **Fix:** It counts so only if it had begun an effect or a put.
- **Cost:** Any other starts again if SIGTERM's 20 s do not suffice to store its outcome.
- **Test:** `tests/cases/catalog/sigterm_on_last_machine_never_exits.py`
