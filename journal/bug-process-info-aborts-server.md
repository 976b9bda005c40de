# Process info aborts server

- **Found by:** an independent model tester.
- **Symptom:** A server aborted when `process-info` reached a process that had just unpacked a large value, while another process of its
  payer was at the allocation limit.
- **Cause:** Actions run on a process under its allocation limit, and nothing catches their limit errors. Injected errors, the recovery of
  the REPL, exit notifications and a failed import of a snapshot allocated in the same way.
- **Fix:** Those run with the limit suspended (`UnlimitedAllocation`). If the answer still cannot be sent, `process-info` raises a limit
  error.
- **Cost:** None.
- **Tests:** tests/cases/messages/process_info_aborts_server.py
