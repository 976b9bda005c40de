# A past sleep delayed failure reports by up to 30 s

- **Found by:** A tester, which is a model, with `tests/faults/run.py --seed 4115 --duration 120` (10 missed deadlines).
- **Symptom:** A cell read in an outage that began 8 s after a wake raised after 22 s instead of 5 s.
- **Cause:** `may_reconnect()` and the task dispatcher each tested only that the wake was less than 30 s ago, and not whether the network had returned.
  If every server is lost, no gossip marks one as down, so nothing else ended the wait.
- **Fix:** Both use `is_awaiting_network()`. The wait ends if some server's latest answer is to a packet that was sent after the wake and at least 3 s ago.
  That proves that the network returned, and that the other channels had 3 s to recover. A server that answered and then times out (3.5 s) always
  meets the condition, so the wait has ended when the failure is detected. The rule has no state, so a second sleep needs no reset.
- **Result:** The same fault run has no violation, and its slowest of 471 reports took 3.74 s.

## Options that were rejected, without being built

- End the wait at the first answer. Requests that began before it fail a moment later, and other servers count as unreachable until their next probe.
- End it when the server of the operation has answered and timed out. That misses servers without a channel, and a quorum that is lost with other machines.
- Record the time of each machine's first answer. This is the more complete rule, since it also ends the wait while every server answers. It needs
  state in `endpoint.h`, on which 353 translation units depend, and there was no CPU time for that rebuild. For the same reason `find_wake_time()` bisects
  `has_resumed_within()`; an accessor should replace it.

## What remains

- If the quorum is lost within 30 s of a wake while every server keeps answering, for example through disks that hang, catalog operations can still wait.
- An outage that begins before any server has answered cannot be distinguished from a network that has not returned.
- A task on another client keeps its own limit, 7 s after the caller last reached no server, within the 30 s.
- For 30 s after a wake, a spawn or a request for a cell scans the client's peers. That cost was not measured.

## Tests

`past_client_sleep_delays_failure_report` and `TaskOutcomes.AnOutageAfterAReconnectionIsReportedWithinFiveSeconds` fail without the fix.
`TaskOutcomes.TasksSurviveASecondSleepSoonAfterAReconnection` checks that answers from before the latest wake do not end the wait.
