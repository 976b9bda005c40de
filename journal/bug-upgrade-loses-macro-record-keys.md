# Upgrade loses macro record keys

- **Found by:** an independent model tester.
- **Symptom:** A record stored by 0.2.0, whose type a macro names, was not `equal?` to a new one, so lookups in a stored hash table missed.
- **Cause:** The fix of bug-macro-record-types-merged.md qualified such types. Only their predicates and accessors accepted the former type.
- **Fix:** `equal?` accepts it too. The hash never depended on the type. The digest is unchanged; see bug-upgrade-fails-resumed-job.md.
- **Cost:** A record of the unqualified type equals those of every use of the macro, which differ from each other. That includes a type of
  the same library, name and fields that is defined without a macro.
- **Tests:** tests/cases/datasets/upgrade_loses_macro_record_keys.scm
