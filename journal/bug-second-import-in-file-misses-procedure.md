# A second import in one file missed its earlier procedures

- **Found by:** A model tester.
- **Symptom:** A procedure kept the first of two imported models, while a direct call used the second.
- **Cause:** Procedures are compiled again once per input, before its first form, and only those of earlier inputs.
- **Fix:** An import that takes a variable's name after other forms defines the file's own variable as an alias. It shares the library's cell if it is
  assigned.
- **Cost:** One more top-level form for each such name.
- **Test:** `tests/cases/language/second_import_in_file_misses_procedure.py`, and `second_import_follows_library.py`.
