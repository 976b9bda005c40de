# A drain hid a name from a sibling daemon

- **Found by:** An independent model tester.
- **Symptom:** A small daemon arrived before a large one, and its `whereis` returned `#f`.
- **Cause:** A name reached the destination only with its process, and left the source 250 ms later.
- **Fix:** The source first announces its daemons' names to their destination, where `whereis` falls back on them. It
  keeps moved names until its last daemon has left.
- **Cost:** None.
- **Test:** `tests/cases/migration/drain_hides_name_from_sibling_daemon.py`.
