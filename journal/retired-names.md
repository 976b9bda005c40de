# Retired names

## Problem

A drop leaves a tombstone, because a name is write-once. At 250 bytes each, a user's 512 MiB of the catalog last for two million names. A feed of 1,200 shards a
minute was refused for good after 28 hours, with no dataset stored. A model tester reproduced that in 30 s with long names (`datasets/dropped_names_exhaust_catalog_share`).

Tombstones cannot expire: a client may have cached the old value, and "a name has one value" must not depend on a clock. So the fact that the names are used has to stay, in less space. One record for a prefix does that.

## Decisions

The rejected options were ruled out by reasoning, not built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a put learn of a retirement? | A watch-fed set on each server, as for quotas: it lags, so a put could bind a freed name to a second value. A catalog-wide epoch as a condition: each retirement fails every put in flight. | One condition "absent" for each of the first 8 prefixes of the name. The gateway batches transactions that only read the same key, so concurrent puts still share an etcd transaction. |
| The key | A hash of the prefix: fixed size, but a shorter prefix could not find the longer ones to replace them, and the records themselves would grow without end. | The written prefix, limited to 1 KiB so that 8 conditions stay small. |
| The marker | A second marker log, with its own adoption. | The record is an inline file, so markers, adoption and the user's quota apply unchanged. `FileIndex` ignores it while it is pending, because a marker of a call that then raises must not come back. |
| Pending and final | Two keys: twice the conditions in every put. | One key with a state. |
| A put that meets a pending record | Fail: a call that "changes nothing" would have failed another user's put. Wait for the caller: it may have crashed. | Wait 3 s, then remove the record. The final commit is a compare-and-set, so the timeout costs a retry and never safety. The owners are also checked before the record exists, so a call that must fail blocks nobody. |
| Who deletes? | Only the caller: its crash leaves names that are retired and readable. Only a leader: the call could not tell when its names are gone. | Both. Deletions need no condition, since nothing can bind the names again. |
| The quota | List all tombstones again after a retirement, since a watch does not report what a deletion removed: 2,000 pages at the limit. | 24 bytes for each tombstone on one leader, by the hash of its key. |

The owners are listed in pages without a common revision. That suffices because puts are excluded, and a name then moves only from dataset to tombstone to
retirement, which is the order of the listings.

## Recovery

A recovered catalog may lack the retirement and have the datasets, or have neither while an old disk has their markers. An adopted retirement is therefore always swept
again, and the adoption of a dataset has the same conditions as a put. The first design swept everything under the prefix. That deletes a put which the recovered cluster has
confirmed before the disk with the retirement arrived. So the record has the latest first put that its check saw, and later ones stay. Their markers are still overridden in a second recovery.

## What is bounded

The catalog has the names that are not retired, and about 180 bytes for each retirement that no shorter one covers. A feed that retires each hour adds 1.6 MB a year, or nothing once it retires the year.
The simulator checks that with 13,200 names in a share of 2,500. Ten million were not run.

## Current rules and thresholds

The names are deleted by the caller, or else by the leader of the first store. A put that has waited 3 s removes a pending record, and the caller starts again. A put that has lost a reply and then finds the prefix retired raises node-down with the outcome `unknown`.
