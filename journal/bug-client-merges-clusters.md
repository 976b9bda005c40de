# A client divided its jobs between two clusters

- **Found by:** an independent model tester.
- **Symptom:** With two clusters in `--connect`, `(nodes)` listed both, and confirmed jobs did not exist.
- **Cause:** A client sent cluster id zero, which matched every id.
- **Fix:** All connections of a router have one id (`Router::admit_cluster`). A client keeps the first, and
  changes only to a descendant, or with no connection left to a cluster at one of the former addresses.
- **Cost:** A protocol change.
- **Test:** `tests/cases/catalog/client_merges_clusters.py`
