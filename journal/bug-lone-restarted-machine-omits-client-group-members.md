# A machine that missed a join and restarted alone omitted the members on a client

- **Found by:** The model developer who fixed [the staggered restart](bug-staggered-restart-omits-client-group-members.md).
- **Symptom:** Machine a of three was down while a client joined a group. The client slept, b and c stopped, and a started. `group-members` returned `()`.
- **Cause:** The servers of a knew neither the client nor the other machines, so they took themselves for the whole cluster.
- **Failed attempt:** A server read the voter count from `member.json`, and failed every lookup until it had seen a majority of that many stores. The case
  passed, but `cluster start` of the first machine exited with 1 if its `--load` program called `group-members`. That start waits for the program, so the lookup cannot wait
  for the next machine either.
- **Fix (partial):** The same rule, in `RestartQuorum`, except for the processes of a `--load` program. The wait also ends when the catalog has a quorum, since the saved
  count may be outdated, and after 5 minutes. Voters that the operator had stopped or drained earlier are not needed, and servers that are known to be down are
  left to the quorum of the lookup. The reply names node 0 as an unreachable host, so no encoding or stored format changes.
- **Cost:** Only without a catalog quorum: lookups of every group raise for up to 5 minutes after the start of a server, also if no client has members.
  That includes the restart of one server of a lone machine, if a voter was stopped while that machine was down.
- **Still open:** The omission remains:
  - in a `--load` program;
  - if the machines that missed the join are a majority of the voters, which includes either of two machines. Stopped machines do not count for a join, so one machine can confirm it;
  - if the other machines were stopped before this one, and ran again without it.

  The last two need a wait for every former machine, which would fail lookups in a cluster that has a quorum. That was not coded.
- **Tests:** `lone_restarted_machine_omits_client_group_members.py`, `MissingRestartQuorumFailsLookupsUntilTheAbandonmentTimeout` and
  `CatalogQuorumOverridesAnOutdatedStoreCount`. `staggered_restart_fails_load_program_lookup.py` and `last_stopped_machine_fails_group_lookup.py` guard against
  false errors. `load_program_omits_client_group_members.py` and `restarted_majority_omits_client_group_members.py` are expected failures.
