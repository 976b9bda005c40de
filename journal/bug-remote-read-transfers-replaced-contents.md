# A remote read transferred the replaced parts of a cell's content

- **Found by:** A model tester.
- **Symptom:** A read of 0.5 MB transferred 144 MB.
- **Cause:** A [bundle](bug-drain-breaks-identity-in-long-cell-list.md) carries whole segments, however little of each is reachable.
- **Fix:** Bundles are narrowed: a chain of over 512 KB of which less than a quarter is reachable is merged.
- **Cost:** The parts of such a content lose their identity in remote reads, as in 0.2.0. Each checkpoint of a large chain traverses up to a quarter of it.
- **Test:** The case `remote_read_transfers_replaced_contents`.
  [A later fix](bug-replaced-parts-break-identity-in-remote-reads.md) reduces the cost.
