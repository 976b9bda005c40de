# A full disk on the second of two machines truncated the logs of jobs

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A log of over 2 KiB was cut, with "no disk has space for it", although the voter's disk had space.
- **Cause:** A result or log needs only the voter's disk if the learner is no target of the write. A learner whose copy had failed still counted as one.
- **Fix:** For these writes, `is_one_machine_sufficient` ignores failed targets. Puts and thunks are unchanged.
- **Cost:** A result no longer waits for space on the learner. Until it is repaired it has one replica, as when the learner is unreachable.
- **Tests:** `tests/cases/tasks/full_learner_disk_truncates_job_log.py`, `drain_waits_for_result_without_disk_space.py`
