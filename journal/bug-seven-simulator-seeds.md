# Seven failing simulator seeds

Found by the simulator, in about 96,000 seeds. They replay at commit 5a17fc4e.

| Seed | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 57558 | Late report | A lookup skipped an unreachable registrar. That one then answered a probe, which cancelled the short timeout for the others. | Only the registrars that a lookup asks are probed. | `HeldMonitorFailsWithinFiveSecondsIfOnlyASkippedRegistrarAnswers` |
| 15845 | A link between reachable processes broke | The confirmation of a moved watch waited 3.5 s for the watcher's aborted migration, and bounced at its next one. | The watcher's node waits for the release again after a bounce. | `MonitorSurvivesAnAbortedMigrationThatAnotherOneFollows` |
| 72080 | A client listed live servers as down for good | Only the client had those records, and its one request for a refutation was lost in the partition. | It asks again when the server is reachable. | `DiscardsDownRecordsThatNoOtherServerHasSeen` |
| 81271, 84551 | Late report | An error of the check: a node resumed, answered for 81 or 41 ms, and crashed between two samples. | A resumption ends the outage. | |
| 93769 | A submission failed | An error of the check: one of three machines had crashed, and the other two did not reach each other, so no two could store the job. | That counts as an outage of the storage. | |
| 63788 | A report after 5.8 s | The target left a node that the watcher had just lost, and returned. The watcher's signals waited 3.5 s for that node, and then for the node in between, which was cut off 2 s later. | While the old node is silent, the new one is asked for newer routes. The cost: one request per pair of nodes every 500 ms, which lists every such hold. | `HeldMonitorFailsWithinFiveSecondsIfItsTargetReturns` |
