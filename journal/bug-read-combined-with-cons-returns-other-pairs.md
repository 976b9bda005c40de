# A read that traveled with a `cons` returned other pairs

- **Found by:** A model tester.
- **Symptom:** A consumer that stopped at the tail that it had seen last counted old items again: over 50,000 in place of 600.
- **Cause:** A node sends its queued operations on a cell as one batch. The home built each result from pairs in its scratch heap, and then stored a
  copy of the final content. A read or swap in the batch returned pairs that the cell never held.
- **Fix:** The home freezes a new content before an operation that returns it. Freezing after every write would also do, but costs a segment per `cons`.
  A full share now refuses only the writes that enlarge the cell. It used to fail the reads of their batch too.
- **Cost:** One more segment for each swap in a batch that follows a write of a pointer. Reads are last in their batch, and cost nothing more.
- **Test:** The case `read_combined_with_cons_returns_other_pairs`, and the seeded `batched_cell_operations_test.scm`.
