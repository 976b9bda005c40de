# A failed import replaced another definition by the library's old value

- **Found by:** A model tester.
- **Symptom:** A name that a `define` or another library had taken from a library got that library's old value or macro when a new import of it raised.
- **Cause:** `restore_failed_exports` filled the failed version from the earlier one, and left the name bound to it.
- **Fix:** The registry records what each import replaces. After a failure, a name that did not come from that library gets its previous meaning, and existing
  procedures are expanded again.
- **Cost:** If the first import of a library raises, a name that was bound no longer has the value that the body gave it before the error.
- **Tests:** The cases `failed_reimport_replaces_other_definition` and `failed_reimport_replaces_other_macro`.
