# A job's checkpoint took the space that its result or put needed

- **Found by:** a model tester.
- **Symptom:** The result waited for disk space for ever, and a put failed the job.
- **Cause:** Only the commit of the outcome removed the checkpoint.
- **Fix:** A result, log or put that finds no space makes the run remove its checkpoint, and is repeated for up to 15 s while the stores delete the file.
- **Cost:** That run takes no further checkpoint, and a write that does not fit even then is refused up to 15 s later.
- **Test:** `own_checkpoint_blocks_job_result`, `own_checkpoint_fails_put_of_job`, `JobCheckpoints.GiveTheirSpaceToTheJob`
