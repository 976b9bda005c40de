# `cluster reset` kept data behind a symbolic link

- **Found by:** an independent model tester.
- **Symptom:** It removed only the link `DIR/data`.
- **Cause:** It removed the path instead of the entries under it.
- **Fix:** That of `bug-reset-keeps-data-on-other-disk.md`.
- **Test:** `tests/cases/catalog/reset_keeps_symlinked_data.py`
