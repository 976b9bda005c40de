# A detached job took another `cond-expand` clause

- **Found by:** An independent model tester.
- **Symptom:** A `(library ...)` requirement held on the client and failed in the job.
- **Cause:** The test did not read the library's file, so it was not submitted.
- **Fix:** It reads the file.
- **Cost:** The job includes that file.
- **Test:** `tests/cases/language/detached_job_takes_other_cond_expand_clause.py`.
