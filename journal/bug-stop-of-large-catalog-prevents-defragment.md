# `cluster stop` killed the clean stop of a large catalog

- **Found by:** a model tester.
- **Symptom:** `cluster defragment` then refused it, every time.
- **Cause:** The stop had 3 s to hash all of etcd's files. The start had 30 s for the same.
- **Fix:** Both timeouts restart whenever the store reports progress. It does so by moving the start of its file lock, which `F_GETLK` shows. A progress file would need the disk that is slow, and the router's I/O counters also count its traffic.
- **Test:** `catalog/stop_of_large_catalog_prevents_defragment`
