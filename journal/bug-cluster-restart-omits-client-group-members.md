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
  before the kernel has written the file.
- **Failed attempt, a durable join:** The write synced the file and its directory. A client's `group-join!` then sent a new request to each server, which replied
  after such a write, and returned at a majority of the replies. A lookup after a power loss that directly followed 200 joins then raised, as it must.
  But 1,000 joins of new groups on three machines took 4.9 to 5.9 s instead of 0.66 s. With each `fsync` of the only server delayed by 10 s, one join took 40 s
  instead of 3 ms. It also does nothing for a lost file, which is what the simulator test has. It was undone.
- **Failed attempt, a wait after each start:** Each server failed lookups for its first 5 minutes, after which any earlier client is abandoned. The lookup of
  `LossOfTheSavedClientsHidesNoMember` then raised, but so did those of a new, healthy cluster, and 38 of the other 48 group scenarios failed. It was undone.
- **No fix exists for a lost file:** Servers without any saved state, whose client is paused, get the same packets as those of a new cluster. One of the two
  histories must get the wrong result, or a needless error.
- **Tests:** `cluster_restart_omits_client_group_members.py` and `restarted_machine_restores_exited_group_client.py` in `tests/cases/messages`, and
  `RestoredClientFailsLookupsUntilItIsAbandoned`. `LossOfTheSavedClientsHidesNoMember` and `power_loss_omits_client_group_members.py` are expected failures. Simulated servers save
  nothing, so `may_be_unannounced` still excuses the omission.
