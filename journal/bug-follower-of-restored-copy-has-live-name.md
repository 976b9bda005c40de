# The first machine could not follow a restored backup

- **Found by:** an independent model tester.
- **Symptom:** A backup was recovered on a new machine. The former first machine then failed to start with "the name n0 is
  already used by a live node".
- **Cause:** A start without `--join` uses the prefix `n`, and a directory with data keeps its default prefix.
- **Fix:** If that name is refused at the first start after `cluster recover --follow`, and `--name-prefix` was not
  given, `cluster start` starts again with the host name as the prefix.
- **Cost:** None.
- **Test:** `tests/cases/catalog/follower_of_restored_copy_has_live_name.py`
