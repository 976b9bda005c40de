# Process groups without a gap

## Problem

A broadcast loop over `group-members` lost messages while its one member migrated 48 times. Each node announced its members
to three registrars. The source withdrew a process at the commit, and the destination announced it once it first ran, so it
was in neither entry for about a round trip. A lookup that no registrar answered returned the empty list.

## Options

| Option | Result |
| --- | --- |
| Withdraw at the source only after the destination has announced | Not built. A lookup reads several nodes at different times, so it can still read the destination too early and the source too late. A leave just after the move would not be visible when it returns. Correctness would still rest on all nodes selecting the same registrars. |
| Ask every server on each lookup | Correct with forwarding records, but 150 requests per broadcast. Kept as the path for whatever a registrar lacks. |
| The registrar is a coherent cache that names the nodes it covers | Chosen. Any server is a correct registrar, so there is no catch-up, quorum or handover during a drain. A warm lookup is one request instead of three. |

Subscriptions are per shard (32) and not per group, because 100,000 groups on 150 nodes would be 15 million subscriptions.
They expire a minute after the last lookup, so an idle cluster has no extra heartbeats.

The source keeps "moved to (node, version)" for 30 s, and a lookup gives up after 20 s. A lookup follows such a record only if
it has not seen the member, and each version once, so constant migration cannot starve it.

## When to raise

"No server answered" is too weak: just after a pause, a client reaches one server before the others, and would list a fraction.
"Any live server did not answer" is too strong: one broken link would disable every group. The rule is fewer than half of the
servers that gossip reports as live.

## Limit

A registrar stops using a copy when its publisher's last echo is 1.5 s old. That is a lease, so a join that completes by
timeout is visible everywhere only if clocks run at similar rates.
