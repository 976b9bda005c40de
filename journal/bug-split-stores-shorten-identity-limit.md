# Split stores reached the limit on identity early

- **Found by:** The model developer who [restored the limits of bundles](bug-larger-bundles-exceed-memory-of-receiver.md).
- **Symptom:** A list lost its identity in remote reads before 1,500 stores that each consed two elements of 1 KB in all. 3,000 had worked.
- **Cause:** [Such a store was split](bug-replaced-parts-break-identity-in-remote-reads.md) into three segments, all of which count toward the limit.
- **Fix:** A store that keeps all of an earlier content replaces nothing, so its links are not split off.
- **Cost:** One scan of a store that reuses an earlier content. A part that another node split off counts as a whole content, so a store that
  refers to its first object is not split either.
- **Remaining cost of the split:** A store that replaces its root and adds 1 KB or more in several elements leaves two segments in the chain. Such a list keeps
  its identity for the documented 2,000 stores (1,990 passed), but no longer for 3,000.
- **Test:** The case `split_stores_shorten_identity_limit`.
