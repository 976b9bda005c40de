# Library name shared between projects

- **Found by:** an independent model tester.
- **Symptom:** The second of two projects used the first one's library of the same name.
- **Cause:** The cache was consulted by name, before the search for the file.
- **Fix:** An import searches first, and loads the file if it is another one. Versions from different files do not redefine each other.
- **Cost:** A search per import. Alternating between the projects runs the bodies again.
- **Tests:** tests/cases/language/library_name_shared_between_projects.py
