# A round of `alate kill --user` that followed its exit notice left a fence for 30 s

- **Found by:** CI, as an intermittent failure of `interrupted_kill_cancels_later_jobs`.
- **Symptom:** After Ctrl-C, that user's maps raised "the task was killed", and new jobs ended as `cancelled`. The case failed in 9 of 104 loaded runs.
- **Cause:** Temporary logging showed two faults together.
  1. The main thread continues while the signal's thread cleans up. It could send the fence round after the exit notice that removes the fence.
  2. The final exit announcement, which also removes it, was lost. `flush_frames` leaves the frames to a thread that is doing I/O, and the signal then ended the OS process.
     This affected every client that a signal ends: its peers saw a timeout in place of an exit.
- **Fix:** A server ends the command after a round whose issuer has sent its exit notice. `Node::announce_exit` waits for the transport's lock and transmits the frames itself.
- **Cost:** None.
- **Test:** `tests/cases/tasks/twice_interrupted_kill_cancels_later_jobs.py` forces the first fault. The second has no deterministic test:
  with only its fix, `interrupted_kill_cancels_later_jobs` passed 80 of 80 loaded runs.
