# A name that was imported through another library stayed stale

- **Found by:** A model tester.
- **Symptom:** After a library began to define a name that it had only exported again, its importers had the new value and the REPL had the old one.
- **Cause:** The REPL's name still denoted the third library's variable.
- **Fix:** The registry records the library and export of each name that a program imports. Each import binds those again that now denote an unrelated
  variable.
- **Cost:** None.
- **Test:** `tests/cases/language/reimport_misses_name_of_facade.py`.
