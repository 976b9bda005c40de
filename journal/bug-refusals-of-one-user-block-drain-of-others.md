# One user's refused processes delayed the drain of another's

- **Found by:** A model tester, in the [pacing of drains](bug-refused-daemons-stay-paused-after-drain-timeout.md).
- **Symptom:** Half of the processes that the destination had memory for stayed after 20 s.
- **Cause:** The pacer had one queue per destination, but a refusal depends on the share.
- **Fix:** It has one per destination and share.
- **Tests:** The case `refusals_of_one_user_block_drain_of_others`.
