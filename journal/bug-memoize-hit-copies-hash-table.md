# Each hit of `memoize` hashes a mutable argument of up to 64 KB

- **Found by:** A model tester.
- **Symptom:** A hit with a hash table of 500 entries took 100 times as long as in 0.2.0.
- **Cause:** A hit must [detect a modification](bug-memoize-stale-after-argument-mutation.md), and a write to a private heap leaves no record.
- **Fix:** Open. Only a copy-on-write segment detects a write in constant time, and each move into or out of one is a major collection, which a small
  argument does not pay for. `freeze` avoids the cost.
- **Test:** `tests/cases/language/memoize_hit_copies_hash_table.scm`, an expected failure.
