# Paths for heartbeats

Heartbeats queued behind data and shared TCP's backoff, so a slow or lossy link looked like a dead node.
