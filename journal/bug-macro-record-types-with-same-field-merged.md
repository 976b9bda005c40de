# Macro record types with same field merged

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** Two uses of a macro still gave one type if the form had only a field name from the user.
- **Cause:** The qualifier came from the `define-record-type` form alone.
- **Fix:** It also has the identifiers among the operands of the macro use.
- **Cost:** None.
- **Tests:** tests/cases/language/macro_record_types_with_same_field_merged.scm
