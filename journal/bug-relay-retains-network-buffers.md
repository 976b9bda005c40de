# A node that had relayed a broadcast retained its network buffers

- **Found by:** `test_large_graph[broadcast]`, which failed rarely under load.
- **Symptom:** Resident growth was still 20.38 MB, 20 s after a broadcast of 4 MB.
- **Cause:** Each of the seven `ByteQueue`s of a transport kept up to 2 MB indefinitely, depending on its longest backlog. Larger
  ones were freed to the end of a malloc arena, which was trimmed only after a burst of 8 MB.
- **Fix:** The transport frees empty queues of 256 KB or more every 500 ms, and arenas are trimmed after a burst of 1 MB.
- **Cost:** A busy transport reallocates its queues twice per second.
- **Failed attempt:** The earlier trim alone did not reduce the growth.
- **Test:** That test, unchanged.
