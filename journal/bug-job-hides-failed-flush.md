# A job whose unclosed file failed to flush ended as `done`

- **Found by:** An independent model tester.
- **Symptom:** The file lacked the job's output, and `job-result` returned normally.
- **Cause:** Only a client's exit checked the files that were left open, and a job has no client.
- **Fix:** A job's thunk and each of its tasks flush the files that they have opened when they return, and raise if that fails,
  unless the program has already had the error. For the processes that a job spawns, see `bug-job-hides-failed-flush-of-child.md`.
- **Cost:** One pass over the node's open files for each task of a job.
- **Test:** `test_job_raises_if_an_unclosed_file_cannot_be_flushed` in `tests/integration/test_jobs.py`.
