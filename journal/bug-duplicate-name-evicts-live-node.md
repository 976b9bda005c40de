# A newcomer evicted the node that had its name

- **Found by:** an independent model tester.
- **Symptom:** A machine restarted with another's node name while it was cut off. When the network returned,
  the older node exited.
- **Cause:** The later join order withdraws, and a node that founds alone had the lowest.
- **Fix:** The join order is at least the wall-clock time of the start. It still exceeds every known order, so
  clock skew matters only between nodes that joined without contact.
- **Test:** `tests/cases/catalog/duplicate_name_evicts_live_node.py`
