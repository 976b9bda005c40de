# The log of an ended job blocked a drain

- **Found by:** Two independent model testers.
- **Symptom:** `alate drain` failed with "the output-port job-log is referenced by another node": without a limit while a process of an ended job lived, and for 5 minutes per machine in a rolling upgrade while any client slept or after a machine was powered off or had crashed.
- **Cause:** Processes of a job inherit its log port, which counted as an export that cannot move. The grants of a stopped holder are kept while any peer is silent.
- **Fix:** A drain ignores log ports. It waits for the run itself, and writes after the run's end are dropped without an error whether or not the node is up.
- **Cost:** None.
- **Test:** `tests/cases/tasks/drain_waits_for_log_of_ended_job.py`, `tests/cases/migration/sleeping_client_blocks_rolling_upgrade.py`, `tests/cases/migration/powered_off_drained_machine_blocks_drain.py`, `tests/cases/migration/drain_fails_after_reboot_of_other_machine.py`
