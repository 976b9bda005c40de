# A resumed server killed work that started after `alate kill`

- **Found by:** a model tester, as a regression of [an earlier fix](bug-kill-after-crash-ends-parent-job-as-done.md).
- **Symptom:** A server that was paused during the command killed the user's new jobs and tasks for up to 5 s after it resumed.
- **Cause:** It counted as down by the last round, so it read the buffered `kFence` but got no `kRelease`. It also read the issuer's exit
  announcement, but `ClientTracker` acted on the exit of a client that it did not yet watch only at its next periodic check.
- **Fix:** The issuer's exit ends the command at once.
- **Cost:** None. If the exit announcement is lost too, the fence still lasts until the server learns of the exit, or for at most 30 s.
- **Test:** `tests/cases/tasks/kill_leaves_fence_on_resumed_server.py`
