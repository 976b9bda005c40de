# A server that joins in a split believes its seed's gossip (open)

- **Found by:** the simulator's check of false node-downs, in about 1 seed in 10,000. A model developer traced it.
- **Symptom:** for a few hundred milliseconds after a server joins, a `migrate!` from it to the other side of a split raises node-down although it reaches
  that side. Its answer to a request from that side can become node-down too.
- **Cause:** a known server that is reported as down may first refute that. A joining node has no earlier record, and takes the report as final.
- **Fix:** none. Treating those servers as suspect would list every dead server as live for seconds after each join, and place tasks on it.
- **Test:** `SignalScenario.ServerThatJoinsInASplitReachesBothSides`, an expected failure. The random scenarios accept a node-down that involves a node
  for 5 s after it has joined in a partition.
