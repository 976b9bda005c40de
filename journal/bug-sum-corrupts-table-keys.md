# A sum corrupted the keys of hash tables

- **Found by:** an independent model tester.
- **Symptom:** adding a standard table and one with a custom equivalence gave keys such as `(15425198 . "acme")`.
- **Cause:** keys were paired with their hash according to each term's equivalence, and unpaired according to the first task's.
- **Fix:** keys travel unchanged, and the caller hashes them.
- **Cost:** None.
- **Test:** `tests/cases/tasks/sum_corrupts_table_keys.py`, `sum_of_nested_custom_tables.scm`.
