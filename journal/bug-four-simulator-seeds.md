# Four of 100,000 simulator seeds fail

Found by the simulator, with seeds 300,000 to 399,999. They replay at commit bcb4f0f2.

| Seed | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 358478 | An unused cell remained, and two servers exchanged frames without end | Both were draining, and each had the other as its destination. They delegated the notice for an unreachable holder back and forth, each time with a new expiry. | A notice is not delegated to a draining server. The cost: without another destination, the drain waits for the holder. | `DrainingNodesDoNotDelegateANoticeToEachOther` |
| 321262 | A submission failed | An error of the check. One machine's disk had failed, and another machine had stopped 12 ms earlier, after the last sample of the outages. | The check also reads the current state. | |
| 385728 | A lookup of a job failed | The same: the catalog's random failures had begun, but the first sample had not been taken. | The same. | |
| 354234 | A watch waited for an unreachable process for 5 s | Both processes migrated just before a split. The notice of the target's move timed out on the watcher's former node, and was resent. A resent notice confirms nothing, so the watch started another timeout. | A resent notice fails a watch whose confirmation was lost. The cost: another move of the target within 3.5 s no longer saves that watch. | `FailureTimeoutDoesNotRestartWithAResentMovedNotice` |
