# A crashed client with no members failed group lookups

- **Found by:** a model tester. It was a regression of [this fix](bug-group-omits-member-migrated-to-client.md).
- **Symptom:** A member migrated to a client and exited. Once that client was unreachable, `group-members` raised for up to 30 s.
- **Cause:** The former node kept the member's route, and a lookup needs the answer of a route's destination.
- **Fix:** A client tells the reachable servers when a migrated member leaves, and they erase that exact route. A lookup also ignores a route
  if the member has left on a later node.
- **Cost:** One frame per server for each such leave.
- **Still open:** A former node that the frame does not reach, such as another client, keeps the route for 30 s
  (`member_moved_between_clients_fails_group_lookup`).
- **Test:** `former_member_on_client_fails_group_lookup`
