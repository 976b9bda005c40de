# A branch that a vectorized loop did not take made a store raise

- **Found by:** a model tester.
- **Symptom:** A process that had never read a shared variable got "an update would be lost" for a store to it. Another task had made the loop compile a branch that reads it.
- **Cause:** The read is invariant, so it was hoisted to the start of the batch, and logged there.
- **Fix:** The hoisted call gets the content, and logs only a repetition. While the process has made no read in its current speculation, the path has a rare branch.
  There the batch's first iteration logs the read, and any other fails, so that the interpreter runs it. A nest has no speculative iterations, and always logs there.
- **Cost:** The cheapest loop of `bench/cached_reads.scm` takes 9.6 to 10.9 ms instead of 8.3 to 8.7 (four alternating runs, loaded machine). The rows with tasks varied more than they differed.
  An inner loop that reads a shared cell now contains a call, so its searches are not cached.
- **Test:** `tests/cases/cells/untaken_branch_of_vectorized_loop_rejects_store.scm`, and `test_store_depends_only_on_reads_of_iterations_that_run`

| Option | Verdict |
| --- | --- |
| Any lane on the path logs | Built. It passed the case, but the lanes after a loop's exit logged too: 4 of the 10 later tests failed. |
| The interpreter makes every first read | Rejected on paper. Each small task would interpret one whole path of its pricer. |
| The commit logs, from a mask for each iteration | Rejected on paper. Logging can ask for a retry, and by then the body has stored. |
