# Group access to the secret gave no warning

- **Found by:** an independent model tester.
- **Symptom:** Modes 0660 and 0770 were accepted silently.
- **Cause:** Only the bits for others were tested.
- **Fix:** The group's bits count too, except for a systemd credential, where they are the mask of its ACL.
- **Test:** `tests/cases/catalog/group_access_is_not_reported.py`
