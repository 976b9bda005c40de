# A restart of every server omits the group members on clients (open)

- **Found by:** The simulator, once a model developer had made it require every confirmed member under all faults (seeds 24 and 671). It repeats on real nodes.
- **Symptom:** After every server has restarted, `group-members` omits the members on a client, with no error, until that client has reconnected.
- **Cause:** Only the memory of the servers says which clients have members. A new server copies that from an older one, and there is none.
- **Fix:** None, and none was coded. A wait for the clients to reconnect does not cover one that sleeps, unless every new cluster refuses lookups for 5 minutes.
  The table could be stored, but then a client's first join needs a synced write, and a client that exits while the cluster is stopped fails its groups for 5 minutes.
- **Test:** `tests/cases/messages/cluster_restart_omits_client_group_members.py`, an expected failure. The simulator excuses this case in `may_be_unannounced`.
