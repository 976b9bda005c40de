# `dataset-ref` on a client fails after a quorum has crashed

- **Found by:** a model that saw an integration test fail in 3 of 12 runs.
- **Symptom:** About 4 s after two of three machines are killed, a client's `dataset-ref` raises node-down although the
  third has the value. Tasks still get it.
- **Cause:** The fix in `bug-partitioned-server-reads-dropped-dataset.md`. A killed machine is silent like a partitioned one,
  which may have committed a drop. The test passed only if its read preceded the failure report.
- **Fix:** None, and none was implemented. Taking a refused connection for an exit is unsafe, because a firewall also refuses.
- **Test:** `test_without_a_quorum_a_client_reads_datasets`, an expected failure. It has the unchanged assertion from
  `test_without_a_quorum_maps_work_and_no_name_is_denied`, which now reads all three datasets in tasks.
