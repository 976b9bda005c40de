# Migration after reload swaps variables

- **Found by:** an independent model tester.
- **Symptom:** After a process loaded a file twice and migrated, one library's variable had another's value.
- **Cause:** The second load replaced the first in the replay log, although only the first had allocated the library's bindings.
- **Fix:** An entry that made a library is never replaced.
- **Cost:** A file that defines a library inline adds an entry per load.
- **Tests:** tests/cases/migration/migration_after_reload_swaps_variables.py
