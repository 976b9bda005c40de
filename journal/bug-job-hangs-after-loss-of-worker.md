# A job waited forever for a process whose node had failed

- **Found by:** a model tester.
- **Symptom:** A job that collected messages from its workers with a plain `recv` stayed `running` after a worker's node had failed.
- **Cause:** A plain `recv` is not told of a sender's failure. A task without effects is rerun when any node that it has spawned on fails,
  but a job was rerun only if its thunk raised.
- **Fix:** A job without effects starts again if the failed node had a process of it or of its tasks, and consecutive checks of every node find that its
  other processes only wait for each other, without timeouts. The rule of tasks would also discard the progress of jobs that monitor their workers.
- **Cost:** Each node with processes of a job sends two frames to the job's node, and checks four times a second whether they have ended. After a loss,
  the job is checked once a second. A server that is silent for over about 20 s counts as failed, even if it returns later.
- **Still open:** An `idempotent` job keeps waiting. A check of its claim did not help: it has the claim even without an effect, so nothing shows that no
  outside process will answer it (`idempotent_job_hangs_after_loss_of_worker.py`).
- **Tests:** `job_hangs_after_loss_of_worker.py`, `job_hangs_after_loss_of_worker_of_task.py` and `job_keeps_progress_after_loss_of_worker.py` in `tests/cases/tasks`
