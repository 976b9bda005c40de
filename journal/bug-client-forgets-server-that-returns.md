# A client forgot a host that was down at its wake and returned

- **Found by:** A model tester, in the fix of [losses in a sleep](losses-in-a-client-sleep.md).
- **Symptom:** A crash of that server in a later sleep was silent.
- **Cause:** The client erased the host, and the server never announced itself again.
- **Fix:** The client keeps a host until it has ended.
- **Tests:** The case `client_forgets_server_that_returns`.
