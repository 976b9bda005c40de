# A group omitted a member that had migrated to a client

- **Found by:** The simulator, once a model developer had made it require every confirmed member under all faults (seeds 66, 354, 913 and 1108). Not reproduced on real nodes.
- **Symptom:** `group-members` returned a list without a member that had just moved to a client which the caller did not reach.
- **Cause:** A lookup needed the answer of a migration's destination only if that was a server.
- **Fix:** It needs that of a client too. A reply omits the routes to clients that have exited, since the caller may not know of the exit.
- **Cost:** For 30 s after such a move, lookups of that group raise while the client is unreachable or after its SIGKILL, also if the member has left. That already held for servers.
- **Tests:** `MemberThatHasMigratedToAnUnreachableClientFailsLookups` and `MemberThatHasMigratedToAnExitedClientFailsNoLookup`. Two tests of a leave on
  an unreachable client expected an empty list, which the caller cannot tell from this bug. They now expect the error, and an empty list after the heal.
