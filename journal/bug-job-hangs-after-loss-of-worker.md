# A job waited forever for a process whose node had failed

- **Found by:** a model tester.
- **Symptom:** A job that collected messages from its workers with a plain `recv` stayed `running` after a worker's node had failed.
- **Cause:** A plain `recv` is not told of a sender's failure. A task without effects is rerun when any node that it has spawned on fails,
  but a job was rerun only if its thunk raised.
- **Fix:** A job that may start again does so if the failed node had one of its processes, no link, monitor or call has told the job, and one of its
  processes on its own node waits for a message. The rule of tasks would also discard the progress of jobs that monitor their workers, or whose workers have finished.
- **Cost:** Each node with processes of a job sends two frames to the job's node, and checks four times a second whether they have ended. A job also
  starts again if it did not need the lost process, or would have continued after a timeout.
- **Tests:** `job_hangs_after_loss_of_worker.py` and `job_keeps_progress_after_loss_of_worker.py` in `tests/cases/tasks`
