# A send in a `box-update!` fails a write in another update (open)

- **Found by:** A model tester of the fix for `redefinition_misses_send_in_box_update`, which widens this race.
- **Symptom:** `box-add!` in an update of another local box raises "may not block or use another proxy". With a `define` before each send, 273 of 2,025 such updates did.
- **Cause:** `begin_home_calls` suspends with the box locked, and a write in another update may not wait for that lock. A long computation in the update has the same effect.
- **Fix:** None was coded. Waiting could deadlock two updates, and undoing the earlier fix restores a silent old definition.
- **Test:** The expected failure `send_in_box_update_fails_other_update`.
