# The fixed cost of a job

## Method

Jobs of `bench/main_job` ran one after another, with the CPU time of every process read around each, and `perf` with DWARF call graphs on the servers or the clients. The host's load was 25 to 150 on 32 cores,
so latencies mean little. To count round trips anyway, the delay relay added 20 ms, and a temporary patch logged the time, peers, kind and size of every frame.

The largest cost was no protocol, but [redefinitions](redefinitions-in-loops.md). This entry has the rest.

## Round trips

| Shape | Round trips | Cause |
| --- | --- | --- |
| A map with results of over 1 KB | 1.5 | Client, entry, executor, client |
| A sum, or small results | 2 | They return through the entry. |
| `async` or sub-books around a `dataset-map` | 2.5 | The parent is placed before its dataset is known. |
| A setting | 1 more | The confirmation |
| Arguments that share a book | **4 more, now 0** | See below. |
| A client's first job, or a first large result on a connection | **2 to 4 more, now mostly 0** | See below. |

**Pushed bodies.** What consecutive arguments share is moved to segments that are not in traversal order, so they travel as images with a body. Each hop then took define, fetch, chunks, settled: two round trips for 42 KB.
A task's blobs of up to 512 KB now precede it in one frame, up to 1 MB per destination and flush, and are admitted like the compact captures of that size. A desk VaR of that shape took 165 ms at a round trip of 20 ms, of which about 90 were these waits.
Messages keep the fetch, whose admission bounds a flood.

**The first window was the benchmark's.** First jobs took 53 ms to reach their entry instead of 10. I suspected a lazy dial. The cause was the connection's first window, which is 16 KB until a datagram has passed and 128 KB
afterwards, and the delay relay carried no UDP. It does now. The median of a mixed load at 20 ms fell from 87 to 72 ms, and its 90th percentile from 165 to 112, with both changes (one run each). A network that blocks UDP still pays this,
and any pays one round trip for its first 128 KB or more.

**Direct dispatch was not built.** It saves half a round trip, only if the client has every location cached, which with 1,200 shards and a job every 20 s it rarely has. It would also upload the capture once per holder.
**Confirming reads at the caller was not built** either; see [speculative-reads](speculative-reads.md).

## CPU

| Finding | Share before | Change |
| --- | --- | --- |
| The first `spawn` or nested map that captures a shard scanned all of it for cells and stubs. | 2% of the servers with shards of 0.6 MB; the scan is linear, so about 30 times longer at 20 MB, inside one task | A dataset has neither, so it is not scanned. |
| Reading the machine's memory through streams, under the node's lock, also on idle nodes | 2-3% of the servers | Plain reads, and none on a node without datasets: 0.8% |
| The search for cells in a message put each pair of a list of floats in a hash set. | 1.1% of the servers | It records one pair in 32. |
| The results of a loop of `async` were copied by each collection until the last had arrived. | 16% of a client with 850 hash tables | They are decoded into the old generation: 4%, and 5% more for decoding |

After the first two, the servers' profile of a desk VaR on 4 executors is 47% vector code, 7% scalar code, 5% building hash tables, 6% encoding results, 5% starting tasks and 12% network and polling. No other item exceeds 2%.

## What stands in the way

- **A wide job's client.** 850 calls of `async` that return hash tables take it about 80 ms on the loaded host, in one thread: 20% receiving 6 MB, 14% freezing and hashing thunks, 13% decoding, 8% sending, and across those 12% page faults
  for 20 MB. Decoding starts only after the last result of a map. These shapes are 2% of desk VaRs, and so set the p99.
- **A capture crosses each pair of servers.** Each parent of a nested map pushes the captured book and its code to each holder, although the entry has usually sent them there too: 15 MB per job for a book of 100 KB on 16 executors,
  against 1.4 for a flat map. Asking first would cost a round trip to save 0.35 ms. The fix is to name the blob optimistically and let the receiver hold the frame, which changes the first invariant of `Transfer`.
- **An element costs 3.5 µs** against the target of 1.5, on the loaded host. Its profile is flat: the owner 9%, creating and freeing the process 14%, decoding the procedure 9% and the dataset 5%, placement and slots 12%,
  the throttle 5%, and two clock reads 3%. That is 1-2% of a desk VaR, so it was left. The client's 1 to 2 µs per element are serial, and bound the scaling of empty tasks before the executor does.
