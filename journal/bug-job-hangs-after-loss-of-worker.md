# A job waits forever for a process whose node has failed

- **Found by:** a model tester.
- **Symptom:** A job that collects messages from its workers with a plain `recv` stays `running` after a worker's node has failed.
- **Cause:** A plain `recv` is not told of a sender's failure. A task without effects is rerun when any node that it has spawned on fails,
  but a job is rerun only if its thunk raises.
- **Still open:** Not attempted. The rule of tasks would discard the progress of jobs that monitor their workers and continue, or whose workers
  have finished. Both complete in 0.2.0. With `spawn-link`, the job does start again.
- **Test:** `tests/cases/tasks/job_hangs_after_loss_of_worker.py` is an expected failure.
