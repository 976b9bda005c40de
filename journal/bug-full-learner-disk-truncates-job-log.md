# A full disk on the second of two machines truncates the logs of jobs (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A log of over 2 KiB is cut, with "no disk has space for it", although the voter's disk has space.
- **Cause:** A result or log needs only the voter's disk if the learner is no target of the write. A learner whose copy has failed still counts as one.
- **Failed attempt:** For these writes, `is_one_machine_sufficient` ignored failed targets. The case passed. A model tester then lost a confirmed result with the voter,
  and the files with one replica blocked the voter's drain. It was undone. `voter_loss_loses_result_of_full_learner` and `full_learner_blocks_drain_of_voter` guard against these.
- **Test:** The expected failure `full_learner_disk_truncates_job_log`.
