# Unused paused server delays client exit

- **Found by:** an independent model tester.
- **Symptom:** A client exits up to 3.5 s late while a server is paused and not yet marked down, even one that it never used.
- **Cause:** The flush at exit asks every live server, and waits for its reply or its failure timeout.
- **Fix:** Open. Two designs were rejected on reading the code, and neither was built. Asking only the servers that the client has used
  misses the files and output of nested tasks and migrated processes, of which it has no record. A shorter timeout loses the output of a
  server that stalls briefly. A fix needs servers to tell the client that they hold its output.
- **Cost:** None.
- **Tests:** tests/cases/output/unused_paused_server_delays_client_exit.py
