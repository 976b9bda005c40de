# A short list of callbacks lost identity

- **Found by:** A model tester.
- **Symptom:** A remote `box-update!` failed to delete a procedure by `eq?` within 1,820 stores to a list of 20.
- **Cause:** `split_content` did not split off a part with a closure, which hash tables and promises have too. Each element kept a replaced list
  alive, until the limit on references between stores applied.
- **Fix:** A store that reuses an earlier content splits off such parts too, except continuations. Lists of closures, tables and promises
  passed 8,000 to 16,000 stores.
- **Still open:** An element of over 4 KB is not split off: a list of 20 vectors of 8 KB failed after about 2,000 stores.
- **Test:** The case `short_callback_list_loses_identity`.
