# A nonblocking stdout lost output

- **Found by:** An independent model tester.
- **Symptom:** With `O_NONBLOCK` on the pipe, results and task output were cut short, with status 0.
- **Cause:** stdio discards its buffer on `EAGAIN`, and nothing checked.
- **Fix:** `write_to_descriptor` polls and retries. `std::cout` and `std::cerr` use it too.
- **Cost:** None.
- **Test:** `tests/cases/output/nonblocking_stdout_loses_output.py`.
