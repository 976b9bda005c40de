# A cancelled read of a remote port consumed later input

- **Found by:** An independent model tester.
- **Symptom:** A task waited in `read-line` on the client's input and was cancelled. The next line that arrived was lost.
- **Cause:** The home kept the waiting request, and applied it once the port was ready.
- **Fix:** When a process's request ends without an answer, its node withdraws it, and the home refuses it if it is still waiting.
- **Test:** The case `cancelled_remote_read_consumes_line` in `tests/cases`.
