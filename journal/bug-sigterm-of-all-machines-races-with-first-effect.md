# A SIGTERM of all machines raced with a job's first effect

- **Found by:** a model tester.
- **Symptom:** A job failed, or its node lost the quorum and never exited.
- **Cause:** One node exited at an instant without effects, while the others still granted claims.
- **Fix:** No repeatable job begins an effect once its node has received SIGTERM. Before, that held only from the end of the drain.
- **Test:** `sigterm_of_all_machines_races_with_first_effect`
