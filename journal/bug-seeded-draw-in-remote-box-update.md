# A seeded draw in a remote box-update! was not reproducible

- **Found by:** An independent model tester.
- **Symptom:** A seeded simulation gave another total in each run.
- **Cause:** The process at the home had a generator of its own.
- **Fix:** The request carries the state of the caller's default generator, and the reply returns it, also if the procedure
  raises.
- **Test:** The case `seeded_draw_in_remote_box_update` in `tests/cases`.
