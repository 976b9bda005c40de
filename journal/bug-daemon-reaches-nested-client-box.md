# Daemon reaches nested client box

- **Found by:** an independent model tester.
- **Symptom:** `spawn-daemon` accepted a thunk that reached the box of a client through the box of a server.
- **Cause:** The check sees only the references in the thunk itself, not the contents of cells.
- **Fix:** None.
- **Cost:** None.
- **Tests:** tests/cases/messages/daemon_reaches_nested_client_box.scm
- **Not fixed:** not attempted. It needs a remote read of every reachable cell, and a cell can be given such a box later.
