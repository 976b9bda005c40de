# A stalled disk delayed maps that used no stored data

- **Found by:** An independent model tester.
- **Symptom:** Maps took up to 27 s, or reached a memory limit.
- **Cause:** Disk work ran inside a MutatorScope, for which the node collector waits.
- **Fix:** The disk threads run outside one.
- **Cost:** None.
- **Test:** `tests/cases/datasets/stalled_disk_delays_maps.py`.
