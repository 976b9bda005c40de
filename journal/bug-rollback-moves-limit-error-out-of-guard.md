# A rollback moved a limit error out of its `guard`

- **Found by:** A model tester.
- **Symptom:** 15 to 19 of 240 tasks got their limit error at an earlier read, before their `guard`.
- **Cause and fix:** See [bug-stale-cached-read-stops-processes.md](bug-stale-cached-read-stops-processes.md).
- **Test:** The case `rollback_moves_limit_error_out_of_guard`.
