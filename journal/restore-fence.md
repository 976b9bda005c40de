# The fence of a restore

## Problem

A restore takes many transactions. Its lock was an entry of the quota, which servers follow with a watch and test before an addition. A model tester found four ways around that:
listings, drops and takeovers never tested it, clients never followed it, and a restarted server's copy was empty at first.

## Options

| Option | Verdict |
| --- | --- |
| Test the cached lock in more places | Rejected. It is right only if the list of places is complete, and the cache still lags. |
| Restore under another prefix, and publish with one transaction | Rejected on paper. Every key of every reader would need the prefix of its generation, and so would the markers. |
| Evaluate the lock in the gateway | Rejected. The simulator and the in-memory catalog would need their own copies. |
| **A `Catalog` that wraps the real one** | Chosen. Datasets, jobs and services get only the wrapper, so new code is fenced by default. |

## The rule

A transaction or read that names a backed-up key gets one more condition, that the lock is absent. A listing has no conditions, so it also reads the restore's progress record, which stays
after the end. The page counts if that record shows no lock at the page's revision. Both reads usually share a revision. If the record is older, any listed entry that is as old proves that
the cluster was not empty, so no restore has begun since. Only otherwise is it read again.

Store leaders bypass the fence, because an interrupted restore must not stop repairs or a decommission. A lookup that falls back on their markers can find a restored dataset, whose value is right.

The restore checks emptiness twice: without the lock, so that a mistaken command does not disturb a cluster in use, and with it, which decides.

## What failed

At first a backup listed through the fence. That doubled its requests, and with 10% of them failing, one seed of `HasOneRevisionDespiteChangesAndFaults` ran out of attempts.
A backup already watches every key, so its hold is now conditional on the lock, and it fails if its watch reports one.

## Cost

CPU time in ms per operation of three machines, their etcds and one client, before and after this change and [batched deletions](recovery-of-service-files.md#deletion), alternately, at a load average of 120 on 32 cores.

| Operation | Before | After |
| --- | --- | --- |
| Small put | 7.2, 8.9, 8.6 | 7.8, 8.5, 9.9 |
| Listing of one name | 5.2, 6.5, 6.9 | 5.9, 6.6, 7.3 |
| Listing of 1,000 names | 11.9, 12.4, 13.7 | 10.6, 13.1, 13.4 |
| Call of a service | 7.5, 7.7, 9.7 | 7.8, 9.2, 9.2 |
| Empty job | 15.7, 20.0, 22.9 | 18.2, 22.1, 22.0 |
| Put and drop of 100 KB | 35.5, 39.4, 38.9 | 40.1, 42.0, 43.7 |
