# A `define` of an equal literal missed a stored procedure

- **Found by:** A model tester.
- **Symptom:** After an unchanged file was loaded again, a stored procedure compared with the previous marker, and `eq?` failed.
- **Cause:** An `equal?` read-only value counted as no change.
- **Fix:** The test of equivalence is gone. [The design](copies-and-changes-of-definitions.md) has the cost.
- **Test:** The case `equal_define_of_literal_misses_shared_cell`.
