# A daemon could reach a client's box through a weak table

- **Found by:** A model tester.
- **Symptom:** `spawn-daemon` accepted a thunk that failed once the client had exited.
- **Cause:** The search for objects of clients read only cells.
- **Fix:** It also reads the values of a weak table at its home. It skips those under gensyms that have never left the node, which the collector may be freeing.
- **Cost:** `spawn-daemon` and `job-submit` take time linear in the tables that they reach.
- **Test:** The case `daemon_reaches_client_box_in_weak_table`.
