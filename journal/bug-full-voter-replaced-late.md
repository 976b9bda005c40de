# A voter with a full disk was added again

- **Found by:** an independent model tester.
- **Symptom:** The cluster had two voters for 2 minutes although a spare machine ran.
- **Cause:** The planner ignored `is_disk_full`, which a removed member no longer reported.
- **Fix:** Every store that is not serving reports it, and the planner prefers the others.
- **Test:** `tests/cases/catalog/full_voter_replaced_late.py`
