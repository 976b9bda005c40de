# Hot cells and reference listing

## The problem

One captured cell may be used by 20,000 processes, and no read may come from a copy. With a request per
operation the home is the funnel: an Erlang `gen_server` answers 171,000 reads/s, and our own `box-update!`,
which is not combined, reaches 120,000 to 400,000 per second with the home's cores full.

## Combining

Per node and cell one request is in flight, and later operations wait for the next. All reads of a batch share one
answer, and equal operations are run-length encoded.

The starting design summed exact additions before sending. That needs to know that the cell is exact, and a second
path for floats, where (x+1)+1 is not x+2. Instead the home applies every operation in order and returns every
result. It costs the home about 40 ns per addition, and floats are as fast as integers.

`box-update!` runs the user's procedure, so each is a process at the home. That gives it preemption, the client's
quota and Ctrl-C with no further code. Running a batch of procedures in one process would be faster, but one endless
procedure could then not be killed alone. It was not built.

## Pacing: built, then removed

The guess was that 150 nodes with a 200 µs round trip would send 750,000 requests/s and fill a core at the home. So a
reply to a combined request carries a pause, which spaces requests 50 µs apart over all nodes.

`bench/hot_cell.scm -- 20000 1000` on a dedicated 32-core machine, medians of three alternating runs:

| Nodes | Operation | Without: million/s, per request, home cores, p99 delay | With pacing |
| --- | --- | --- | --- |
| 8 | `unbox` | 12.6, 1,385, 0.22, 0.6 ms | 12.6, 1,528, 0.22, 0.5 ms |
| 8 | `box-add!` | 10.6, 1,606, 0.42, 0.8 ms | 10.2, 1,702, 0.42, 0.8 ms |
| 16 | `unbox` | 19.9, 441, 0.36, 0.5 ms | 18.2, 948, 0.28, 0.7 ms |
| 16 | `box-add!` | 16.9, 452, 0.68, 0.6 ms | 12.5, 1,280, 0.54, 0.7 ms |
| 150 | `unbox` | 2.4, 67, 0.06, 3.7 ms | 2.6, 132, 0.06, 1.8 ms |
| 150 | `box-add!` | 2.4, 67, 0.12, 3.4 ms | 2.4, 133, 0.12, 1.8 ms |

The guess was wrong for this commit (cb284ea): with 150 nodes on one machine the transport's own batching made a round trip
several milliseconds, so the home was idle either way. Pacing still halves the requests and the delay of the home's other
processes there, and it costs a quarter of the additions on 16 nodes. It was kept at first, in case a faster transport needed it.

Once the transport batched less (b8fb641, which still has pacing), the same comparison gave:

| Nodes | Operation | Without | With pacing |
| --- | --- | --- | --- |
| 16 | `box-add!` | 18.7, 414, 0.70, 0.5 ms | 12.6, 1,291, 0.54, 0.8 ms |
| 150 | `unbox` | 5.1, 67, 0.13, 1.2 ms | 2.7, 134, 0.30, 0.3 ms |
| 150 | `box-add!` | 5.9, 67, 0.32, 1.1 ms | 2.4, 134, 0.33, 0.4 ms |

Pacing halved the throughput on 150 nodes and saved no CPU there, probably because the home woke for each spaced request. One request in
flight per node is limit enough, so pacing was removed.

## Identity of contents

A cell's content travels as a segment, named by its hash, and not inline. Inline was cheaper, but two reads of an unchanged
cell then gave different copies, so `(memq (car items) items)` was false on a shared variable. The price was a failure: each
atomic `cons` adds a segment, and reading a chain of 300,000 from another node held the network thread until the node was
reported down. Chains longer than 32 now travel as one merged segment.

## Reference listing

The starting design counted grants and reconciled the counts at each epoch. Numbered grants are simpler: a release names the
latest grant that it has seen, so both can be repeated, and reconciling is only repeating every grant. Holders are probed every
2 s with an empty frame, which is cheaper than heartbeats.

Standard ports have well-known ids, and a process finds them through its owner's client. Binding them as parameters would have
put three references in every spawn and three list cells in every idle process.

## Left as it is

The first send of a cell that has survived a collection costs a major collection, which redirects the owner's references: 1,000
such boxes, sent one by one from a 100 MB heap, took 32 s. Leaving an alias in the heap would be cheap, but `eq?` would then need
a check wherever a shared cell can reach the process.

## Preemption inside `box-update!`

The end of an update wakes every waiter. When the updating process was preempted, all requests behind it became waiters, and with four
workers they woke each other again and again. Three alternating runs of `bench/hot_cell.scm -- 20000 200` on 8 nodes of 4 workers, on a busy
machine, in thousand updates per second:

| Variant | Rate | Kept |
| --- | --- | --- |
| Unchanged | 46-55 | |
| Spin for a few microseconds before waiting. I had guessed that the holder was running on another worker. | 7-9 | no |
| An update passes one safepoint without yielding | 173-187 | yes |

Waking one waiter at a time would also cover long updates. It was not tried.
