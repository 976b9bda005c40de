# Replies exceed max memory

- **Found by:** an independent model tester.
- **Symptom:** 3,000 replies of 480 KB took up to 1.5 GiB.
- **Cause:** Replies bypassed backpressure.
- **Fix:** A `reply` of over 1 KB waits while the channel is congested, [and the channels hold much memory](bug-paused-caller-blocks-replying-daemon.md).
- **Cost:** A server that sends large replies to a slow node waits for it, as with `send`.
- **Tests:** tests/cases/messages/replies_exceed_max_memory.py
