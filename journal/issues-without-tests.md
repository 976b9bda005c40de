# Open issues that had no test

A release requires an expected failure for each open bug. A model tried to reproduce each entry of `issues_without_tests.md`, and fixed it if the change was local.

## Fixed

| Issue | Cause | Options and choice |
| --- | --- | --- |
| A Parquet duration had no unit. | The file stores a plain integer. The unit is only in the `ARROW:schema` metadata, which DuckDB ignores. | Raising needs the same parser as converting. It is read as exact seconds, the unit of every other duration. |
| A client with one address did not reconnect. | A client dials a gossiped address only for a node id that it believes to be live. | Making each address a seed would dial all servers after each refusal. It keeps one address per machine, and tries three per round while it reaches no server. |
| `migrate!` to an ephemeral node said that the node was down. | A refusal carries no reason. | The caller names it from the member record, as for a draining node. |
| The fault test could not delete its directory. | Its disks were still mounted. | It unmounts them. |
| It reported a read of a dropped dataset. | With `--concurrency`, one round's final read overlaps another's drop. | The checker accepts that error only if a drop of that key had begun, and was not refused. |

[Services](services.md#memory-after-a-drop-and-during-a-sum) has two more.

## Not fixed

- **A killed router's vote.** Its etcd dies with it, and a crashed replica is replaced because it may be corrupt. Keeping the vote would trade durability for the seconds until the promotion. [The options](killed-router-vote.md) were examined again.
- **12,000 early exits.** The wrong guess was that `list_free_variables` is the cause. It takes 17% of the time. For 3,000 exits the race checks turn 51,000 expressions into 852,000,
  and the rest of the profile is flat. Only smaller checks would reach the factor of 4.5 that 0.3.0 had.
- **A process in transit when its map's node exits.** The sender would have to pass on that the map was running, with each spawn and migration. A spawn on real nodes did not show it, so the test is in the simulator.

## Not reproduced

- **A late `dataset-retire!`.** Four calls in a split took 4.40 s each. A timer that fires up to 1 s late is not treated as a stall, which would explain the 5.4 s at a load average of 110.
- **The stall for 300,000 tasks.** A client was resumed as soon as its node's process count fell, or was cut off for 3.5 s. The longest call of another client took 13 ms in the first variant, and under 0.4 s in the second.
