# The limit of a job's log split a character

- **Found by:** a model tester.
- **Symptom:** A log that reached 16 MiB could end with U+FFFD.
- **Cause:** It was truncated at a byte offset.
- **Fix:** It is truncated at the preceding character boundary.
- **Cost:** None.
- **Failed attempts:** A change of `JobLog` alone, because `JobLogBuffer` had already truncated the text.
- **Test:** `tests/cases/tasks/truncated_job_log_splits_character.scm`
