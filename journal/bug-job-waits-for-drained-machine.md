# With one of two machines stopped, a job did not end

- **Found by:** a model tester.
- **Symptom:** A job with a result or log of over 2 KiB stayed `running`, with no reason in its status.
- **Cause:** Those files needed two machines, although the record of the outcome needs only the voter.
- **Fix:** They need only a machine that has a majority of the voters, while no other is reachable. Repair adds the second replica.
- **Cost:** They are on one disk until then, as the outcome is.
- **Test:** `tests/cases/tasks/job_waits_for_drained_machine.py`
