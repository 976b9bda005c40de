# A macro's record type changes when its use gains a modifier (open)

- **Found by:** A model tester.
- **Symptom:** After the use of a macro that names a record type gains a modifier or renames an accessor, its procedures raise for the records that
  this version stored before. 0.2.0 accepted them.
- **Cause:** The qualifier that [keeps the uses distinct](bug-macro-record-types-with-same-field-merged.md) has the identifiers of the use.
- **Not fixed:** No code was tried. A changed use and a second use look the same to the compiler, so each identifier that the qualifier omits merges the
  types of uses that differ only in it, which is a wrong answer instead of an error. The qualifier is also part of the stored key and of digests.
  The manual and the changelog now state the identity. A type whose name is an operand of the macro is not affected.
- **Test:** The expected failure `macro_record_type_changes_with_added_modifier`.
