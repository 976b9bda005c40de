# An indirect reload missed a built-in in an unchanged macro

- **Found by:** A model tester, in [the fix for a direct one](bug-reload-misses-builtin-in-unchanged-macro.md).
- **Symptom:** The importing library used the new `round`, and the REPL's procedure the built-in.
- **Cause:** Only a direct import bound the macro again.
- **Fix:** Any import binds it again if its rules are unchanged and a built-in in them has been shadowed.
- **Test:** The case `indirect_reload_misses_builtin_in_unchanged_macro`.
