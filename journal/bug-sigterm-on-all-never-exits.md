# SIGTERM on every machine lost a job's result

- **Found by:** an independent model tester.
- **Symptom:** Two voters exited at once, so the job on the third could never commit, and its node never
  exited.
- **Cause:** A node waited only for its own jobs.
- **Fix:** A draining server gossips that it has work that cannot be rerun. Meanwhile, the nodes of a store
  whose vote the quorum needs stay.
- **Cost:** A new field in the member record.
- **Test:** `tests/cases/catalog/sigterm_on_all_never_exits.py`
