# The catalog's supervisors on 150 machines

## The problem

In the [full-size run](where-the-time-goes.md) on 150 machines, up to half of the batch jobs failed in calm with "the catalog has no quorum or is overloaded". The first voter's
machine had no idle time, and its top symbol was the voter planner's sort. Every store has a link to each voter. The leader planned again, over all stores, after each status
from any of them, and a status changed whenever any voter's progress did. So its work was quadratic in the machines.

## Changes

150 `alate node`s on one machine with a load of about 60, five puts a second, and one run each. The figures are the cores that a node's threads other than workers use.

| Version | Leader | Other voters | A spare |
| --- | --- | --- | --- |
| Before | 0.40 | 0.12 | 0.013 |
| A spare's status waits for the next tick of 50 ms, and a spare sends progress only in heartbeats | 0.16 | 0.11 | 0.017 |
| Also: members send progress to spares only in heartbeats, and the planner computes each rank once | 0.22 | 0.09 | 0.016 |

The differences between the last two rows are within the noise, apart from the voters. Statuses between members travel and take effect as before, so the
[rules for restarts](restarts.md) are unaffected.

**Not shown:** that this was the cause of the failed jobs. That machine also ran batch tasks, which compete with etcd for its two cores. The rest of the profile is flat:
JSON, malloc and the kernel. Each store still syncs the voters' progress to its disk about five times a second.
