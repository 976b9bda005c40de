# Refused stores delay a small store for 30 s

- **Found by:** A model tester of [the split of a refused request](bug-oversized-store-fails-other-operations.md), which caused it.
- **Symptom:** Behind 16 stores of 12 MB to a nearly full home, a small `set-box!` returns after 30 to 36 s. Before that fix it raised a false limit error after 5 s.
- **Cause:** From the code and timings: the writes are offered in order, and each offer can wait 3 s for memory.
- **Fix:** None was coded. The split stays, because the store now succeeds.
- **Test:** The expected failure `refused_stores_delay_small_store`.

What is open above has since been closed: see [identity](identity.md).
