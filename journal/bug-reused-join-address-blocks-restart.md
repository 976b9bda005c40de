# A reused `--join` address blocked a restart

- **Found by:** an independent model tester.
- **Symptom:** After its `--join` machine was decommissioned and started another cluster, a healthy machine could not restart. The
  error advised `cluster reset`.
- **Cause:** A permanent error from every `--join` address ended the start before the former peers were tried.
- **Fix:** An unrelated cluster counts as no answer if its address is a former peer's, or the store has a decommissioned peer. The
  error also advises to correct `--join`.
- **Cost:** Such a store that is meant to join another cluster, without a reset, starts in its own and logs `connection_rejected`.
- **Test:** `tests/cases/catalog/reused_join_address_blocks_restart.py`
