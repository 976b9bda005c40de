# Reports of splits and floods that did not reproduce

- **Found by:** the fault test on 150 nodes, and the loads in memory-isolation.md.
- **False node-down errors while the servers are split:** Three one-node machines were cut off from each other for 10 s. A client that reached
  all three repeated spawns, pinned tasks, `box-add!`, `with-dataset` and `job-result` of an ended job. None raised.
- **`node-stats` across a cut-off:** It raised node-down in the same cluster.
- **A flood that ends another client's receiver:** 12 clients sent lists of 200 integers for 5 s to a sleeping process of another user, on a
  server with `--max-memory 64M`. The process survived.
- **Limits:** Each ran once, on unsaturated machines. No code was changed, so these reports stay open.
