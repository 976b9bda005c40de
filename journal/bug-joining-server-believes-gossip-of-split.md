# A server that joins in a split believes its seed's gossip

- **Found by:** the simulator's check of false node-downs, in about 1 seed in 10,000. A model developer traced it.
- **Symptom:** for a few hundred milliseconds after a server joins, a `migrate!` from it to the other side of a split raises node-down although it reaches
  that side. Its answer to a request from that side can become node-down too.
- **Cause:** a known server that is reported as down may first refute that. A joining node has no earlier record, and takes the report as final.
- **Fix:** the joining server asks each down server to refute that, and completes its join 250 ms later. It reaches those whose address it has as a seed or former peer.
- **Cost:** that delay, while any server is recorded as down.
- **Rejected:** treating those servers as suspect would list every dead server as live for seconds after each join, and place tasks on it.
- **Test:** `SignalScenario.ServerThatJoinsInASplitReachesBothSides`. The random scenarios no longer exempt a node that has joined in a partition.
