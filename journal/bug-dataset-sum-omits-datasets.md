# `dataset-sum` omits datasets

- **Found by:** A model tester.
- **Symptom:** With a list shorter than the names, the sum silently lacked the last datasets. The manual promises a task per name.
- **Cause:** It stopped at the shortest list, as `map` does.
- **Fix:** `dataset-sum` and `dataset-map` raise for such a list.
- **Test:** `tests/scheme/tasks_test.scm`.
