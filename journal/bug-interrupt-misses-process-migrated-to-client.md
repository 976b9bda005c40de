# Ctrl-C missed a process that had migrated to another client

- **Found by:** A model tester.
- **Symptom:** The process kept running.
- **Cause:** A node forwards fences to the clients on which it has started a process, and a migration did not count.
- **Fix:** It does.
- **Tests:** The case `interrupt_misses_process_migrated_to_client`.
