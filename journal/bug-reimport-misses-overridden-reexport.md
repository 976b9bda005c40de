# Reimport misses overridden reexport

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** A library kept calling a procedure that its import had exported again and now defines.
- **Cause:** Its code refers to the third library's variable, or to the built-in.
- **Fix:** When an export cannot be redefined in place, the import also loads the libraries that depend on it again.
- **Cost:** Their bodies run again.
- **Tests:** tests/cases/language/reimport_misses_overridden_reexport.py
