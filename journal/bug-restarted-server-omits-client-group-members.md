# Restarted server omits client group members

- **Found by:** an independent model tester.
- **Symptom:** While a client with members was cut off, a restart of an unrelated server made `group-members` return empty lists.
- **Cause:** A server learned where members are only from their own nodes. A new server had never heard from the client, and as a
  registrar it answered that no other node had members. The same held for a server that was cut off.
- **Fix:** A new server copies the presence table of the oldest reachable one. Until then, lookups ask every server.
- **Cost:** A new server counts the 5 minutes for an unreachable node from its own start.
- **Tests:** `tests/cases/messages/restarted_server_omits_client_group_members.py`,
  `GroupScenario.NewServersKnowTheMembersOfUnreachableNodes`
