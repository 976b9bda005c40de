# A daemon that was spawned on a drained node started apart from its other daemons

- **Found by:** a model tester.
- **Symptom:** `whereis` returned `#f` in that daemon for the names of the earlier ones.
- **Cause:** The drain drew the daemons' destination at random, and the spawning node derived another from the drained node's id.
- **Fix:** The drain starts with that derived server, and publishes its destination in its membership record. A spawn follows those records.
- **Cost:** 8 bytes in the record of a draining server.
- **Test:** `tests/cases/migration/drain_separates_later_daemon.py`
