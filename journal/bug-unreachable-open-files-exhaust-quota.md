# Unreachable ports exhausted the file quota

- **Found by:** An independent model tester.
- **Symptom:** A loop that left files open through errors failed with a limit error.
- **Cause:** The quota raised without a collection.
- **Fix:** An open at the quota waits for a collection of its heap and of the node, and then tries once more.
- **Cost:** One collection before each such error.
- **Test:** `tests/cases/output/unreachable_open_files_exhaust_quota.py`.
