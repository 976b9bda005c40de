# The crash of a former node failed a first monitor of a live process

- **Found by:** A model tester.
- **Symptom:** A monitor reported node-down for a process that had left the crashed node.
- **Cause:** The signal went to the pid's home, and failed with the epoch without a lookup.
- **Fix:** After 1.25 s of silence, the node asks the registrars about the targets of its unacknowledged links and monitors, and at the end of the epoch repeats those that have a newer route. A lookup after the timeout would have delayed every report. A `call` cannot be repeated, because it may have been applied.
- **Cost:** The new node inherits part of the silence, so it may pause for only about 2 s then.
- **Tests:** `EndedNode.FirstMonitor*`, and the case `crash_of_former_node_fails_live_process`.
