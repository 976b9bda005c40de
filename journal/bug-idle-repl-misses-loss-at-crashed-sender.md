# An idle REPL was not told of a host that crashed in its sleep

- **Found by:** A model tester, in the fix of [losses in a sleep](losses-in-a-client-sleep.md).
- **Symptom:** A later `recv` never returned.
- **Cause:** The report skipped an idle main process, as that of killed work does.
- **Fix:** It is told if its pid has left the client.
- **Tests:** The case `idle_repl_misses_loss_at_crashed_sender`.
