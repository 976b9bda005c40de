# The cluster id error advised deleting surviving files

- **Found by:** an independent model tester.
- **Symptom:** After a recovery, a machine with the old id was told to run `cluster reset`, which deletes
  files that no other machine may have.
- **Cause:** The handshake could not tell a recovery from an unrelated cluster.
- **Fix:** It carries the ancestor ids, and the error names `cluster recover --follow` for related clusters.
- **Test:** `tests/cases/catalog/cluster_id_error_advises_reset.py`, `test_forced_recovery_admits_only_machines_that_follow_it`
