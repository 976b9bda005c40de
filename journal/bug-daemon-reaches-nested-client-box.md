# Daemon reaches nested client box

- **Found by:** an independent model tester.
- **Symptom:** `spawn-daemon` and `job-submit` accepted a thunk that reached the box of a client through the box of a server.
- **Cause:** The check saw only the references in the thunk itself, not the contents of cells.
- **Fix:** `%check-nested-cells` reads every reachable cell once. A first version changed the frames of `job-submit`, which stored
  continuations depend on, so `%submit-job` now returns its arguments when they need the check.
- **Cost:** One read per reachable cell, and one more encoding of the thunk for a daemon, or for a job that reaches a node-bound object.
- **Tests:** tests/cases/messages/daemon_reaches_nested_client_box.scm, job_reaches_nested_client_box.scm
- **Not checked:** the values of a server's weak table, a cell whose home is down, and what is stored in a cell after the call.
  `daemon_reaches_client_box_in_weak_table` is an expected failure. No fix was attempted.
