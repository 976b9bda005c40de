# A collected Python session deadlocked the collector

**Found by** a model tester. **Test:** `connectors/collected_python_session_stops_garbage_collection`.

The collector could run a session's finalizer inside the thread that copies its output, which then took its own lock again. A reentrant lock would not do: the finalizer waits for the client, which may wait for that thread to empty a pipe. In that thread the finalizer now starts another.
