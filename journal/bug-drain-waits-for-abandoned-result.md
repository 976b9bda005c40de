# A drain waited for a result that its client had given up

- **Found by:** An independent model tester, in a rolling upgrade under a recorded load. It was a regression since 0.2.0.
- **Symptom:** After a partition had failed a task with an effect, `alate drain` reported "1 task result for unreachable clients" for 6 minutes, although the client was connected.
- **Cause:** The executor keeps such a result for a client that may be asleep, until the client asks for it. A client that was only cut off raises node-down and never asks.
- **Fix:** A draining executor sends its kept results to every reachable client. One that has given the attempt up ignores the result, and its acknowledgement ends the wait.
- **Cost:** One more transfer of such a result, only in a drain.
- **Test:** `tests/cases/tasks/drain_waits_for_abandoned_result.py`
