# A reset machine in a `--join` list took the id of its former cluster

- **Found by:** an independent model tester.
- **Symptom:** The first two of four machines were decommissioned, reset and started with a `--join` list of their own
  addresses. They served the former cluster's datasets.
- **Cause:** The remaining machines dial their `--join` addresses for good, and an empty store that lists itself takes
  the id of a member that dials it, because that is how the first machine is replaced.
- **Fix:** `cluster reset` keeps the deleted store's id in `DIR/former_identity.json`. The empty store ignores a dialing
  peer that records that store as decommissioned. A store that was never a member now gets such a record too.
  A new directory at the same address still joins: nothing distinguishes it from a replacement.
- **Cost:** None.
- **Test:** `reset_join_address_rejoins_former_cluster.py` and `reset_spare_rejoins_former_cluster.py` in `tests/cases/catalog`.
