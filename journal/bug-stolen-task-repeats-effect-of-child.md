# A stolen task repeated the effect of its child

- **Found by:** a model tester.
- **Symptom:** With an ephemeral machine and no fault, about 1 in 500 tasks that spawned remotely had its message delivered twice.
- **Cause:** Two faults. An attempt could start between its selection for a thief and its kill. And the caller permitted every attempt that it neither ran nor remembered as cancelled; it recorded no cancellation for a stolen one, and forgot the others after an hour.
- **Fix:** An attempt is stolen only by a compare-and-set of "not started". An ended attempt gets the permit, or the right to print or put, only if it is on record as the winner. The caller records a winner whose executor has sent a process away without the permit, by a spawn or a migration.
  A process that arrives with the permit uses another frame, which an unknown attempt leaves unanswered, so old survivors run on.
- **Options:** Recording every loser would be right only while the list of paths is complete, and needs records that never expire. Recording every winner would cost each task an insertion.
- **Cost:** About a bit per recorded attempt for one to two hours, where a cancellation took 60 bytes. A process that has waited for its permit on a suspended node for over an hour may be killed.
- **Test:** `stolen_task_repeats_effect_of_child`, and `RemoteClaimTest.OfAnAttemptThatHasNotWonIsRefused` and `OfAWinnerIsGrantedLate` in the simulator
