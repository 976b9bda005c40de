# A second `cluster recover` stranded the followers

- **Found by:** an independent model tester.
- **Symptom:** They started with status 0, and never voted.
- **Cause:** A store kept only its last former id, and a follower required an equal one.
- **Fix:** `identity.json` lists the earlier ids too. A follower joins any cluster that shares an ancestor
  with it and is not one of its own ancestors. Any other peer refuses it with a reason.
- **Cost:** A new optional field, `earlier_cluster_ids`.
- **Test:** `tests/cases/catalog/repeated_recover_strands_followers.py`
