# alate kill missed processes in transit

- **Found by:** an independent model tester.
- **Symptom:** daemons that were migrating or spawning their successors survived, with exit status 0.
- **Cause:** each server killed once, and nothing refused what arrived afterwards.
- **Fix:** each server holds a fence while the command runs, and replies once its frames to other servers are acknowledged. The command
  repeats until two rounds in a row find no process.
- **Cost:** at least three rounds instead of one.
- **Test:** `tests/cases/tasks/kill_misses_processes_in_transit.py`.
