# A machine that missed a join and restarted first omitted the members on a client

- **Found by:** A model tester, in 43f92ca7, whose fix was incomplete.
- **Symptom:** Machine a was down while a client joined groups. The client slept, the other machines stopped, and all started, a first.
  `group-members` returned `()` for about a third of the groups. A lost `group_clients` file on a had the same effect.
- **Cause:** A server merged its file into its own table only, and tables are copied only from the oldest server to newer ones.
- **Fix:** A server sends the restored clients that the copied table lacks to each other live server (`groups.restore_presence`). The receiver
  skips a client that has sent it a snapshot or is known to have exited. An older entry does not shorten the lifetime of a newer one.
- **Cost:** A new request method, and one request to each server from each server with such entries. A stale entry now fails the lookups of
  all the client's groups, not only those of one registrar: see `bug-restart-revives-exited-group-client.md`.
- **Still open:** Until a machine that saved the client has restarted, see [the lone machine](bug-lone-restarted-machine-omits-client-group-members.md).
- **Not reproduced:** A new machine that starts first. Without `--join`, the former machines then failed to start; with it, its own start failed
  after 30 s. A reset machine was not run.
- **Tests:** `staggered_restart_omits_client_group_members.py` and `lost_group_client_file_omits_members.py` in `tests/cases/messages`.
