# A compaction discarded the markers of confirmed puts

- **Found by:** a model tester.
- **Symptom:** With two machines, a recovery on the learner lacked 2 to 5 of 400 confirmed puts.
- **Cause:** A compaction rewrote only the records that the watch had reported. An earlier change of the key that the watch reported late
  could also override a synced marker.
- **Fix:** The index keeps each synced marker until the catalog has reported it. A compaction includes it, and no earlier change replaces it.
- **Cost:** One record in memory for each put that the learner's watch has not reported.
- **Test:** `tests/cases/datasets/compaction_discards_synced_marker.py`
