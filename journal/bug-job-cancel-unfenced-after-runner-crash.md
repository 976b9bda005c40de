# A cancelled job's processes survived a crash of its runner

- **Found by:** a model developer, by reading the paths of `job-cancel!` after the fault test had reported surviving processes.
- **Symptom:** `job-cancel!` returns and the job is `cancelled`, but its processes on other nodes keep running. A second `job-cancel!` does not help.
- **Cause:** only the node that committed the cancellation issued the fence. If that was the runner, and it crashed before the fence had left it,
  the caller read the cancelled record and returned.
- **Fix:** the caller issues the fence whenever it finds the job cancelled or lost.
- **Cost:** one more frame to each server per `job-cancel!`.
- **Test:** `Jobs.AreFencedByTheCallerIfTheirRunnerCrashesWhileItCommitsTheCancellation`, `Jobs.AreFencedAgainByARepeatedCancellation`.

The reports of the fault test had two other causes. A fence was lost if its receiver ended the epoch; it is now sent again
(`FenceServiceTest.ResendsAFenceWhoseEpochTheServerEnded`). And the workload's job or task could raise node-down before its cancellation, which then
does nothing, as documented. It now handles that error.
