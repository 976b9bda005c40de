# A job that was taken over during `alate kill` ended as `done`

- **Found by:** a model tester.
- **Symptom:** Just after a crash, a parent job stored the value of its error handler for a cancelled child.
- **Cause:** The first round prepared only the runs that had started. The command also cancelled jobs in the catalog after it had released the
  servers. And a prepared run cancelled itself after 5 s, although the round can take 15 s.
- **Fix:** From the first round until the release, a server prepares each new matching run, whose thunk never starts. The release follows the
  cancellation in the catalog. Without a second round, runs are cancelled once the issuer has exited or is unreachable, or after 30 s.
- **Cost:** Matching work that is submitted at any time during the command is cancelled, also while it waits for the catalog.
- **Test:** `tests/cases/tasks/kill_after_crash_ends_parent_job_as_done.py` and `crashed_kill_cancels_later_jobs.py`.
  The timeout of 5 s was found by reading, and has no test.
