# A new import mixed the versions of a macro and its helper

- **Found by:** A model tester.
- **Symptom:** An old expansion called a new helper with its arguments in the wrong order. After a body raised, a macro used the failed version's helper.
- **Cause:** A helper followed its new version by name alone, and a failed import restored only exported variables.
- **Fix:** A helper follows, or is restored, if the rules of a macro that names it are unchanged. A failed import also restores the names of macros.
- **Cost:** An old expansion of a changed macro keeps the old private variables.
- **Tests:** The cases `reimport_mixes_old_expansion_with_new_helper`, `failed_reimport_keeps_new_macro` and `failed_reimport_keeps_new_template`.
- **Later fix:** An import expands the users of its replaced variables again before the body runs, and restoring the names did not undo that.
  Once a macro has been restored, the next compilation expands those users once more. One that no longer expands is skipped.
  The tests are `failed_reimport_keeps_new_expansion` and `failed_reimport_expands_other_procedures`.
