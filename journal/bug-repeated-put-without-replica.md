# A repeated put wrote nothing although every replica was corrupt

- **Found by:** An independent model tester.
- **Symptom:** The put returned, and the dataset was unreadable after a restart.
- **Cause:** One holder's memory was taken as proof that the value was durable.
- **Fix:** The put verifies a replica and has every holder load the value. Otherwise it writes the file again.
- **Cost:** A repeated put reads one replica.
- **Test:** `tests/cases/datasets/repeated_put_without_replica.py`.
