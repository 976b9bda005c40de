# A client that returned after 5 minutes was missing from its groups

- **Found by:** A model tester.
- **Symptom:** Its process called a daemon, whose lookup listed none of ten members.
- **Cause:** Its keys had expired. It wrote them again 200 ms after its return, while its processes already acted.
- **Fix:** The keys are a lease. Once the last commit is 5 minutes old, the endpoint holds the normal lanes until the keys exist again, and the frames for the catalog and membership take the bulk lane. That covers messages, tasks and cells with one rule. If the catalog fails for 8 s while servers answer, no node can look up or delete either, so the lease is extended. Rejected: asking the clients that a node knows misses a lookup on a third node; keeping expired keys costs each lookup a timeout for every laptop that never returns.
- **Cost:** After such an absence, the output of a client with members waits for one commit per 63 groups, or about 12 s without a quorum.
- **Tests:** `GroupScenario.MemberOnAnExpiredClientIsListedOnceItsMessageArrives`, `OutageOfTheCatalogDelaysNoMessageOfAClient`, and the case `returned_client_is_omitted_from_group`.
