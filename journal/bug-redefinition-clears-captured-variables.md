# Redefinition clears captured variables

- **Found by:** an independent model tester.
- **Symptom:** After a built-in was redefined, another closure's captured variables were `#f`.
- **Cause:** A store into a copy-on-write environment threw a request to retry after some new, still empty closures had been installed.
- **Fix:** Everything that may throw precedes the first store.
- **Cost:** None.
- **Tests:** tests/cases/language/redefinition_clears_captured_variables.py
