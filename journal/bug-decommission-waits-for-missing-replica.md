# `decommission` waited silently for a file without an intact replica

- **Found by:** a model tester.
- **Symptom:** It printed nothing for an hour, and never named the file.
- **Cause:** It took a replica that a record lists on a running store for intact, and listed files only if all that remained were unavailable.
- **Fix:** Whenever the count of remaining files has not changed, it verifies them, and after 20 s it lists those that fail, with the names of services.
- **Test:** `operations/decommission_waits_for_missing_replica`
