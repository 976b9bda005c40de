# A send scanned the whole log of cell accesses

- **Found by:** An independent model tester.
- **Symptom:** Sending the content of one of 5,000 shared boxes was many times slower than sending that of one of 2.
- **Cause:** The log was searched for the cells that were read during the message expression.
- **Fix:** A ring buffer has the cell of each recent read, so the search is linear in the number of those reads.
- **Cost:** 8 bytes per slot of the log.
- **Test:** The case `send_scans_cell_access_log`.
