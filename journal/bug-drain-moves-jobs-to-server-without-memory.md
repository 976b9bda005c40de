# A drain resumed jobs on a server without memory for them

- **Found by:** a model tester.
- **Symptom:** A daemon of the same user on that server was stopped.
- **Cause:** A takeover tested only the present pressure.
- **Fix:** The job's record has the size of its checkpoint in memory. A takeover needs room for that and for the runs that are still loading, by the rule for migrations. An unused share always accepts one job.
- **Limits:** What a job without a checkpoint will need is unknown. A job that fits nowhere has stopped by then, and waits.
- **Test:** `drain_moves_jobs_to_server_without_memory`, `JobCheckpoints.AreResumedOnlyOnAServerWithMemoryForThem`
