# A job ended as `done` although a file of its child process had failed to flush

- **Found by:** the model that fixed `bug-job-hides-failed-flush.md`.
- **Symptom:** The file lacked the output of a spawned process, and `job-result` returned normally.
- **Cause:** The thunk and the tasks checked only the files that they had opened themselves.
- **Fix:** A node on which a job opens a file tells the runner. When the thunk returns, the runner asks those nodes for a failed flush
  that no process has been told of (`job_file_check.h`). They report the results of the flush threads, so the check blocks no thread.
- **Cost:** One message per opened file. The end of such a job takes a round trip and about 5 ms more, or 5 s if a node or a file hangs.
- **Limits:** A node that has stopped reports nothing. Neither does a process that writes after the job has ended.
- **Test:** `test_job_fails_if_a_file_of_its_child_cannot_be_flushed` in `tests/integration/test_jobs.py`.
