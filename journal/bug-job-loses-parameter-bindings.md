# A job lost its parameter bindings

- **Found by:** an independent model tester.
- **Symptom:** `(parameterize ((rate 7)) (job-submit ...))` computed with the default rate.
- **Cause:** `job-submit` stored an empty list of bindings.
- **Fix:** it stores the submitter's bindings, except those of ports, as `spawn-daemon` does.
- **Cost:** `job-submit` now raises if a binding reaches a cell whose home is a client.
- **Test:** `tests/cases/tasks/job_loses_parameter_bindings.py`.
