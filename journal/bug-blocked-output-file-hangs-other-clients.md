# A full pipe stopped the node collector

- **Found by:** An independent model tester.
- **Symptom:** While one process waited to write to a named pipe, another user's task never finished.
- **Cause:** The write blocked inside a built-in call, for which the collector waits.
- **Fix:** Files are opened with `O_NONBLOCK`, and a writer is suspended until the pipe has room. A call on a stalled
  mount still blocks.
- **Cost:** None.
- **Test:** `tests/cases/output/blocked_output_file_hangs_other_clients.py`.
