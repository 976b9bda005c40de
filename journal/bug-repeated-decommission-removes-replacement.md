# A repeated `decommission` removed the replacement machine

- **Found by:** an independent model tester.
- **Symptom:** After a timeout, following "run this command again" decommissioned the running store with the same label.
- **Cause:** A run selected the running store once the lost one's move was complete, which happens in the background.
- **Fix:** A run that sees a move complete records that under `cluster/removed/`. The running store is selected only once every lost
  one has that record, so an earlier run has reported the completion, with a warning if the label was in use.
- **Rejected:** Changing only the advice in the message.
- **Cost:** A label whose lost store was decommissioned by 0.2.0 takes two runs.
- **Test:** `tests/cases/catalog/repeated_decommission_removes_replacement.py`
