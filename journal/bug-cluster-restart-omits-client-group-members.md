# A restart of every server omitted the group members on clients

- **Found by:** The simulator, once a model developer had made it require every confirmed member under all faults (seeds 24 and 671). It repeats on real nodes.
- **Symptom:** After every server had restarted, `group-members` omitted the members on a client, with no error, until that client had reconnected.
- **Cause:** Only the memory of the servers said which clients have members. A new server copies that from an older one, and there was none.
- **Fix:** One server of each store saves the clients' entries in `DIR/data/group_clients`, on a background thread: at once after a change, at most
  every 100 ms, and every 10 s to renew the time. A starting server reads the file, and counts those clients as unreachable since that time.
  The table of a server that has kept running replaces those entries, so the restart of one machine brings back no client that has exited.
- **Cost:** A client with members that exits while every server is down fails the lookups of its groups, until 5 minutes after the servers
  stopped. The servers cannot tell it from one that sleeps. Deleting the files before the start avoids that. A join does not wait for the disk.
- **Still open:** The omission remains if the file of every running machine is lost, or lacks the join: every server is killed within 100 ms of it, or loses power
  before the kernel has written the file. Closing that needs a synced write on most machines in each first join, which was not coded.
- **Tests:** `cluster_restart_omits_client_group_members.py` and `restarted_machine_restores_exited_group_client.py` in `tests/cases/messages`, and
  `RestoredClientFailsLookupsUntilItIsAbandoned`. `LossOfTheSavedClientsHidesNoMember` is an expected failure. Simulated servers save
  nothing, so `may_be_unannounced` still excuses the omission.
