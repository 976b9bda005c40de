# Work that was rolled back stopped other processes

- **Found by:** A model tester.
- **Symptom:** A worker allocated with an outdated cached size. It was rolled back, but up to three idle processes had exited with `memory-limit`.
  A task that outgrew the share inside a `guard` got its limit error outside it, in 1 of 14 runs.
- **Cause:** The share was charged for a speculating process. Victims were selected for that memory, and stopped after the rollback had freed it.
- **Fix:** A process is charged only when it commits. Until then its growth is in a separate counter, which the admission and the throttle of tasks see, since they only delay work.
  If it does not fit in the share or the node, the process rolls back at once, and its next read goes to the home.
- **Options:** Settling every speculating process before victims are selected leaves a race with the next one, and the limit errors of `spawn` and of writes to cells,
  which use the same pressure. Subtracting the unconfirmed bytes at each of those sites fails open for the next site that is added.
- **Cost:** A process that reaches its limit while it speculates repeats the work since its checkpoint, at most half a second.
- **Remains:** One large allocation is counted while it is in progress, also if it speculates, so a simultaneous large allocation of another process can fail.
- **Test:** The cases `stale_cached_read_stops_processes` and `rollback_moves_limit_error_out_of_guard`. The first still failed now and then, because of
  [another bug](bug-own-reservation-lowers-memory-share.md).
