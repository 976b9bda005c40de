# A forced promise made tasks copy its dataset

- **Found by:** A tester, which is a model.
- **Symptom:** After one `force`, captured rows were no longer `eq?` to the dataset's, and each task copied them.
- **Cause:** A regression: a send copied any large segment with a forced promise.
- **Fix:** Only a task's capture is copied for that reason.
- **Cost:** Each process computes a promise in a large dataset or cell content again, as documented.
- **Tests:** `forced_promise_breaks_dataset_identity`, `forced_promise_copies_dataset_per_task`.
