# A replaced first machine bootstrapped a second cluster

- **Found by:** an independent model tester.
- **Symptom:** With only itself in `--join` and an empty directory, it confirmed a second value of a name
  while the others ran.
- **Cause:** It bootstrapped as soon as it had dialed itself.
- **Fix:** A store with `--join` first listens for 3 s. Members dial a lost member's address at least every 2
  s, and the store adopts their id. If all of them are silent, it cannot tell a replacement from a first
  start.
- **Cost:** The first start of a cluster with `--join` takes 3 s longer.
- **Test:** `tests/cases/catalog/replaced_first_machine_founds_cluster.py`
