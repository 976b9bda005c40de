# A weak table kept the entries of large keys that had been sent

- **Found by:** An independent model tester.
- **Symptom:** 20 of 20 entries stayed, each with a key of 4 MB.
- **Cause:** A large value moves into a copy-on-write segment, and the heap's collectors took every key in a segment for
  reachable.
- **Fix:** The scan that finds a process's copy-on-write segments after a major collection treats keys as weak, and
  clears the entries whose segment nothing else reaches.
- **Cost:** None.
- **Limits:** An entry stays while any part of its key's segment is reachable, also from the entry's value. A frozen key
  can return in a message, so its entry stays.
- **Test:** `tests/cases/values/weak_table_keeps_large_keys.scm`.
