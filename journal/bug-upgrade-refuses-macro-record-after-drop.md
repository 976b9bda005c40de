# After an upgrade, a dropped dataset of a macro's record type could not be restored

- **Found by:** A model tester.
- **Symptom:** The same put from the same source raised "already has a different value".
- **Cause:** The digest covers the key of the type, which now has a qualifier. The fallback compares with the stored value, and a tombstone has none.
- **Fix:** The put is repeated [with unqualified types](bug-upgrade-gives-macro-record-dataset-two-values.md). No existing digest changes.
- **Cost:** A put of such records that conflicts copies its value.
- **Tests:** The case `upgrade_refuses_macro_record_after_drop`, on a store of 0.2.0.
