# Unused paused server delays client exit

- **Found by:** an independent model tester.
- **Symptom:** A client exited up to 3.5 s late while a server was paused and not yet marked down, even one that it never used.
- **Cause:** The flush at exit asked every live server, and waited for its reply or its failure timeout.
- **Fix:** A server tells a client when one of its processes first opens a file there. The exit waits 250 ms for the other
  servers, unless the client has slept or lost contact with a node, which is when console output is buffered. Asking only the
  servers that the client has used was rejected: it has no record of nested tasks and migrated processes.
- **Cost:** One request per client and server with files. A paused server still delays the exit by 1.25 s, for that timeout and
  the last acknowledgements.
- **Came back once:** a second wait for acknowledgements, added after the release of proxies, waited for the paused server again (2.3 s). The case caught it in CI.
  That wait now skips the peers that missed the first.
- **Tests:** `tests/cases/output/unused_paused_server_delays_client_exit.py`, `tests/integration/test_client_exit.py`
