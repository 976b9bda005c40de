# A reload invalidates unrelated users of a built-in

- **Found by:** A model tester, in [the fix for shadowed built-ins](bug-reload-misses-builtin-in-unchanged-macro.md).
- **Symptom:** Once a library defines `round`, an anonymous procedure from `eval` that uses the built-in through another library's macro raises.
- **Cause:** The key in a stamp names the built-in, and not the macro's library.
- **Fix:** Open. The key needs the library in which the built-in was resolved, also for nested macros. The fix that caused it stays, because the earlier bug was a wrong value.
- **Test:** The case `reload_invalidates_unrelated_users_of_builtin`.
