# A task used an old definition that was 0

- **Found by:** A model tester.
- **Symptom:** A procedure in a remote box kept `shift` 0 after the variable was defined again as an assigned one.
- **Cause:** `compute_equal_hash` is the same for a private cell as for 0, so the replaced fingerprint looked current. The fingerprint was also discarded if the
  new cell started with an equal value.
- **Fix:** A fingerprint tells objects from immediates, and that of a constant stays replaced if the variable is now a cell.
- **Cost:** None measured.
- **Tests:** The cases `redefinition_of_zero_as_cell_misses_task` and `equal_define_as_cell_misses_task`.
