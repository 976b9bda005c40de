# A large transfer over 1 Mbit/s raises node-down

- **Found by:** A model tester of the adaptive send window.
- **Symptom:** A client on such a link gets node-down for a result of 1.4 MB, or when it uploads to four nodes at once.
- **Cause:** Heartbeats wait behind the data. A server keeps a fixed window of 1 MiB, and a client's minimum of 128 KiB is per channel.
- **Fix:** Heartbeats overtake data, and each connection has a window. See [heartbeat paths](heartbeat-paths.md).
- **Test:** `slow_link_fails_task_result` and `slow_link_fails_uploads_to_four_nodes` in `tests/cases/tasks`.
