# Replaced parts broke the identity of the others in remote reads

- **Found by:** The model developer of [a transfer fix](bug-remote-read-transfers-replaced-contents.md), as its cost.
- **Symptom:** Each store replaced a curve of 24 KB and consed an element. After 32 stores, an element of one read was not in the next.
- **Cause:** The new pair of the history shared a segment with the curve, so the chain was mostly unreachable, and was merged.
- **Fix:** A store of 1 KB or more that reuses an earlier content is split. The parts that point to that content get a segment of their own, whatever their size.
- **Cost:** Up to two more segments per such store. A local update that rebuilds 80 pairs of a list took 19 µs instead of 5 µs, on a busy
  machine.
- **Test:** The case `replaced_parts_break_identity_in_remote_reads`. `large_history_elements_lose_identity` has elements of 8 KB.
