# A lost quorum was reported late for 30 s after a client's wake

- **Found by:** A model tester.
- **Symptom:** A lookup raised after 25 s, although the client had used the catalog since it woke.
- **Cause:** The wait for the network ended early only if a server fell silent.
- **Fix:** It also ends 3 s after the first operation that succeeds. An answer of a server alone is not enough, since a cluster on the same laptop must first elect a leader. The first version checked at the moment of the success that a server had answered since the wake, and failed 2 of 18 runs: a put can finish before the node has noticed its own wake. It now checks 3 s later.
- **Tests:** The case `lost_quorum_is_reported_late_after_client_wake`.
