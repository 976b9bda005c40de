# Every node-down error of a job without effects is retried

## Problem

A run that named a stopped node was retried only if the runner could connect that node with the run: it had joined the job's attempt, or was in `(nodes)` at the start. Each fix had added a condition, and testers found three more misses:
a link's reason names no node, a server can join later, and it can be down before the start. The count of tries was kept in a copy of the record that each verification replaced, and runs during an outage used up the 3 tries for a healthy cluster.

## Design

A job without effects is retried after any node-down error, except the final outcome of another job. What the error names only selects the delay and the limit. A run is in an *outage* if a server is down or, for an error that names a stopped node,
if that is a server which a rerun could use again. A job has 10 tries, of which 3 may end outside an outage. After an outage those are 4 s apart, because on 150 machines a sum still failed 3 to 6 s after a split had healed.

The run remembers the kind of its retry, and the takeover commits both counts. Committing them before the wait would cost a transaction, and matters only if the runner fails meanwhile; such a run does not count anyway.

## Cost

A job that uses a cell whose home has stopped now runs three times before it fails. A name that the cluster does not know is still final in a first run; see [bug-misspelled-node-repeats-job.md](bug-misspelled-node-repeats-job.md).
 The job's record has one more optional field, which earlier releases ignore.
