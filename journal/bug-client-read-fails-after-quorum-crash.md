# `dataset-ref` on a client failed after a quorum had crashed

- **Found by:** a model that saw an integration test fail in 3 of 12 runs.
- **Symptom:** About 4 s after two of three machines were killed, a client's `dataset-ref` raised node-down although the
  third had the value. Tasks still got it.
- **Cause:** The fix in `bug-partitioned-server-reads-dropped-dataset.md`. A killed machine counted as silent, like a partitioned one
  that may have committed a drop.
- **Fix:** The supervisor reports the voters whose hosts refuse its connections, and those do not count as silent.
- **Cost:** Behind a firewall that rejects instead of dropping, a cut-off server gives a dropped value to a client, as in 0.2.0.
- **Limit:** A quorum that is powered off or paused cannot be told from one behind a partition, so the read then raises node-down.
- **Tests:** `test_without_a_quorum_a_client_reads_datasets` and `test_while_a_quorum_is_silent_a_client_reads_the_value_or_raises_node_down`.
