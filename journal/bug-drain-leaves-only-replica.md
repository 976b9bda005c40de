# A drain left the only replica on the drained machine

- **Found by:** An independent model tester.
- **Symptom:** After a cluster had grown from one machine, `alate drain` succeeded at once, and no job result was
  readable without that machine.
- **Cause:** The drain checked holders and unfinished puts, but not replicas.
- **Fix:** The last node of a store waits until each file has two replicas, or a verified one, on stores that are not
  draining. A file whose replicas are all on draining stores is moved.
- **Cost:** With two machines, a drain reads every replica on the other. Two listed replicas are not read, because a
  drain deletes nothing and would otherwise take minutes.
- **Test:** `tests/cases/datasets/drain_leaves_only_replica.py`.
