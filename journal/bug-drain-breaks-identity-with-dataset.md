# A kept row was no longer `eq?` to the dataset's row after a drain

- **Found by:** An independent model tester.
- **Symptom:** A filter by `eq?` gave another answer once a new holder had loaded the dataset from disk.
- **Cause:** A segment's hash is its identity. A load gave the segment another id and encoding than the put, and other words for
  hash tables, code and NaNs. It also ignored a copy that the node already had.
- **Fix:** A load uses the id and encoding of a put, and reuses the node's earlier copy. A put whose value would not be stored
  verbatim is encoded and decoded first.
- **Cost:** A put with hash tables or procedures takes up to about twice as long, with two more temporary copies in the caller.
  Backtraces through a dataset's procedures omit inlined library procedures, as they did after a restart.
- **Tests:** `drain_breaks_identity_with_dataset` and `load_keeps_identity_of_every_type` in `tests/cases/datasets`.
