# Define of import misses same file

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** In a file, a procedure above the definition of an imported name kept the import.
- **Cause:** The name was rebound only from that form on.
- **Fix:** The whole file uses the new variable, which has the imported value until the definition runs.
- **Cost:** None.
- **Tests:** tests/cases/language/define_of_import_misses_same_file.py
