# A job was `done` although a stopped node had failed to flush its file

- **Found by:** a model that read the journal's recorded limits.
- **Symptom:** The file lacked the output of a spawned process.
- **Cause:** The runner asked for failed flushes only at the job's end, and took silence for success.
- **Fix:** It asks each second, and uses the last answer of a node that no longer answers.
- **Cost:** One request a second to each node on which the run has opened an output file.
- **Limits:** A write in the last second of a node is not covered. Failing the job for every silent node with a file would fail those whose files were closed long before.
- **Test:** `job_hides_failed_flush_on_stopped_node`
