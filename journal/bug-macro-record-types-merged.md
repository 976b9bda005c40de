# Macro record types merged

- **Found by:** an independent model tester.
- **Symptom:** Two uses of a macro that introduces the name of a record type gave one type.
- **Cause:** A top-level type was interned by the text of its name.
- **Fix:** If a macro introduced the name, the type is also qualified by the first identifier of the form that the user wrote. Its
  procedures still accept the unqualified type, which stored records may have.
- **Cost:** A second test when the first fails.
- **Tests:** tests/cases/language/macro_record_types_merged.scm
