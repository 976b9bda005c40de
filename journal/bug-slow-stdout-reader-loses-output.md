# A slow reader of stdout lost output

- **Found by:** An independent model tester.
- **Symptom:** While a pager did not read for 45 s, a task's output was dropped as if the client slept.
- **Cause:** The client wrote to stdout on its event loop, so it stopped answering.
- **Fix:** One thread writes stdout and stderr from a queue. While that is full, local and remote writers are suspended.
  A node that stops cancels those waits, so that no wake-up outlives it. `exit_while_writers_wait_for_stdout.py` runs that
  path, but the race was found by reading and has not been reproduced.
- **Cost:** A flush of the console costs a thread switch.
- **Test:** `tests/cases/output/slow_stdout_reader_loses_output.py`.
