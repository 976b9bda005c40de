# A drain repeated the put of an idempotent job

- **Found by:** a model tester.
- **Symptom:** The job failed, because its second run put another value.
- **Cause:** An idempotent job counted as repeatable before its puts were examined.
- **Fix:** Its puts count too.
- **Limits:** A put after the job's first effect is not reported to its runner, so a drain still repeats that one.
- **Test:** `drain_repeats_put_of_idempotent_job`
