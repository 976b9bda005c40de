# A paused machine stalls a map with a large capture

- **Found by:** An independent model tester.
- **Symptom:** A map that captures a new value of 4 MB takes 3.6 s instead of 0.08 s.
- **Cause:** Recipients fetch chunks from each other, and fall back to the sender only at the failure timeout.
- **Fix:** Open, with an expected failure, and not attempted. An earlier fallback cannot tell a paused source from a
  busy one, and would break the bound of three copies per node under load.
- **Cost:** None.
- **Test:** `tests/cases/values/paused_node_stalls_large_capture.py`.
