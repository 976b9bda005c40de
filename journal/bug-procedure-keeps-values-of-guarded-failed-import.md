# A procedure kept the values of a failed import

- **Found by:** A model tester, in [the undoing of imports](copies-and-changes-of-definitions.md).
- **Symptom:** A file that was loaded after a `guard` had handled the import's error used the rejected rate for good.
- **Cause:** The undo expanded only the procedures that the import itself had changed, and forgot the version, so no later reload redirected its variables.
- **Fix:** The variables of an undone version count as replaced.
- **Test:** The case `procedure_keeps_values_of_guarded_failed_import`.
