# The leader's corrupt record replaced the intact ones

- **Found by:** an independent model tester.
- **Symptom:** Two voters crashed in turn, and each was wiped and got the leader's database. Listings then
  failed for good.
- **Cause:** Nothing verified the source of a snapshot.
- **Fix:** The leader reads all its records before it removes or adds a member. With a corrupt one and three
  or more voters it retires as damaged, and the crashed voter resumes.
- **Cost:** Each series of member changes begins with one scan.
- **Test:** `tests/cases/catalog/corrupt_catalog_record_spreads.py`
