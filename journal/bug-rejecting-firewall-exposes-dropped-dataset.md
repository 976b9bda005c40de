# Behind a rejecting firewall, a client read a dropped dataset

- **Found by:** a model developer, as the cost of [an earlier fix](bug-client-read-fails-after-quorum-crash.md). Reproduced on real nodes.
- **Cause:** A voter whose address refused connections counted as crashed, so the cut-off server confirmed its cached record.
- **Fix:** A supervisor keeps one idle connection, a sentinel, to each peer. The peer's exit closes it in order, even after SIGKILL, because it has no unread
  data. A firewall resets it or leaves it open. A refusal counts as a crash only after such a close, or if no sentinel was answered.
- **Cost:** One connection per pair of machines and direction, a stream kind and a value of `Contact`. After a quorum has lost power or has died behind a partition,
  `dataset-ref` on a client keeps raising node-down until the catalog returns, also once the hosts answer again.
- **Remaining:** The cut-off machine restarts behind the firewall, or the quorum exits before the firewall appears and restarts behind it. The cut-off machine then gets exactly
  the packets that it gets from a stopped quorum, where the read must work, so no rule can serve both. `restart_behind_firewall_exposes_dropped_dataset` is an expected failure.
  A put on two machines still takes any refusal for a stop, so that it works after the second machine has rebooted.
- **Test:** `tests/cases/datasets/rejecting_firewall_exposes_dropped_dataset.py`
