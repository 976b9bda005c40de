# Larger bundles exceeded the memory of their receiver

- **Found by:** A model tester. These were regressions from 5be86c76.
- **Symptoms:**
  - A client with 128 MB got a limit error when it read 3.2 MB of consed lists from a larger server.
  - After a drain to a smaller server, daemons with 8 MB of such lists exited with `memory-limit`.
  - A read of a list that had been cut to 1.6 MB transferred the 160 MB that it once had.
  - A read of a consed list of 160 MB by a client with 128 MB neither returned nor raised.
- **Cause:** The counts that limit a bundle followed the sender's `--max-memory`, but each store costs the receiver about 0.9 KB, and a receiver
  admits every bundle. The limit of 8 MB per chain was removed.
- **Fix:** The former limits are restored.
- **Cost:** A list of over 2,000 stores [loses its identity](bug-drain-breaks-identity-in-long-cell-list.md) again.
- **Tests:** The cases `cell_reads_exceed_share_of_smaller_reader`, `drain_to_smaller_server_kills_daemons_with_lists`,
  `read_of_truncated_list_transfers_removed_elements` and `read_of_oversized_consed_list_hangs`.
