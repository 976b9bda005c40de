# A drop failed after the loss of one machine

- **Found by:** a model that ran the fault test.
- **Symptom:** `job-drop!` and `dataset-drop!` raised node-down although the catalog had a quorum.
- **Cause:** The client's catalog host failed while it had the commit. Only puts and submissions were repeated.
- **Fix:** Drops and cancellations try their compare-and-set up to three times while the catalog answers. A dataset drop still
  raises `unknown` if the name has a newer record by then, because a put may have followed its first attempt.
- **Cost:** Two concurrent drops of one name can both return normally.
- **Test:** `tests/cases/datasets/drop_fails_after_one_machine_loss.py`
