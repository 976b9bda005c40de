# A remote `box-update!` raises the symbol `memory-limit`

- **Found by:** A model tester.
- **Symptom:** `limit-error?` did not recognize what the update raised while its home was full.
- **Cause:** The exit reason of the process at the home was raised as it was.
- **Fix:** Updates convert a kill or a memory limit to an error, as other calls at the home do.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/cells/remote_update_raises_bare_symbol.py`.
