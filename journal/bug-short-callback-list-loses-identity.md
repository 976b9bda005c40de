# A short list of callbacks lost identity

- **Found by:** A model tester.
- **Symptom:** A remote `box-update!` failed to delete a procedure by `eq?` within 1,820 stores to a list of 20.
- **Cause:** `split_content` did not split off a part with a closure, which hash tables and promises have too. Each element kept a replaced list
  alive, until the limit on references between stores applied.
- **Fix:** A store that reuses an earlier content splits off such parts too, except continuations. Lists of closures, tables and promises
  passed 8,000 to 16,000 stores.
- **Large elements:** A list of 20 vectors of 8 KB failed after about 2,000 stores. A store with very many paths now splits off a new element of any size.
- **Cost:** One more copy and segment per such store. The list of vectors transfers about 120 KB per step of two updates and a read.
- **Test:** The case `short_callback_list_loses_identity`, and `large_list_elements_lose_identity`.
