# A put failed after the loss of a machine with half of the servers

- **Found by:** The simulator, once a model developer had made it check the failures of puts (seeds 5864 and 10014). Not reproduced on real nodes.
- **Symptom:** With three machines, a put just after the power loss of one raised node-down, `not-applied`, although the others had a quorum.
- **Cause:** A coordinator that reaches at most half of the servers reports the failure of a holder as its own. The caller then had no two holders left that had not failed.
- **Fix:** The caller also retries with such a holder if the attempt replaces one that is down.
- **Cost:** A put in a minority can make more attempts, still at most 16.
- **Test:** `Partition.PutsSucceedAfterThePowerLossOfAMachineWithHalfOfTheServers`
