# Each first send after a migration visited all procedures

- **Found by:** A model tester of the fix for `sent_cell_changes_procedure_after_migration`, which caused it.
- **Symptom:** With 40,000 other lambdas, 1,000 first sends took 1.6 to 2.0 s instead of 0.09 s.
- **Cause:** `BindingTable::restore_listings` visited every dependent, also if each sent environment had a complete listing.
- **Fix:** It returns at once unless a listing is incomplete.
- **Cost:** None.
- **Test:** `first_sends_after_migration_scan_all_procedures`.
