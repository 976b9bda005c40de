# A server that got a process during the client's sleep was no host

- **Found by:** A model tester, in the fix of [losses in a sleep](losses-in-a-client-sleep.md).
- **Symptom:** After a drain in the sleep, the crash of the new server was silent.
- **Cause:** It could not announce itself to the sleeping client.
- **Fix:** It leaves a notice on its backup, which makes the client check it like any host.
- **Tests:** The case `sleeping_client_misses_crash_after_drain`.
