# A misspelled node name repeated a job

- **Found by:** a model tester.
- **Symptom:** The job ran three times, or for 5 minutes while any machine was down, and a repeated put could hide the error.
- **Cause:** The [new retry rule](job-retries.md) took an unknown name for a server that may return.
- **Fix:** In a first run that has lost no process, a name that the cluster does not know is final.
- **Test:** `misspelled_node_repeats_job`
