# Moving names and cells in a drain

## Problem

A daemon that had shared a box made `alate drain` fail for as long as anyone held a proxy, and SIGTERM lost the box. A
registered name vanished with the drained node. So no stateful service survived the documented rolling upgrade.

## Cells: options

| Option | Result |
| --- | --- |
| Treat a cell like a process: versioned routes, two-phase commit and the location directory | Not built. Reference listing, the cycle collector and weak tables all assume that an id names its home, so grants would have to move too. The destination may already have a proxy with that id, which would have to become the cell in place. |
| Replace the cell by a new one, and rewrite references | Not built. `eq?`, hash tables and weak tables use the id. |
| Keep the id, and let every handle point to a successor cell | Chosen. The successor is an ordinary cell to every other protocol. Only the source can name it before the commit, so an abort needs no message. The home already lists its holders, so no directory is needed. An unmoved cell pays one load per operation. |

The price: a holder that is unreachable during the drain cannot look the cell up. The destination notifies it for the 5
minutes for which its grant would have lasted, and an operation before the notice arrives raises `not-applied`.

## What the simulator found

Random moves were added to the object workload, with two new checks: no write is applied to a stale copy, and no operation
fails during a rolling restart. In 1,500 seeds (22,000 moved cells):

- 7 of the first 1,000 failed the second check. The drain ended while a request was still waiting at the former home, so
  its caller got `unknown`. The scripted scenarios and the tests on real nodes had all passed. A drain now waits for those.
- 5 leaked. I first suspected long chains of successors. In fact each retry of a notice to a dead holder granted the
  successor again, so the grant outlived the notice by another 5 minutes. A notice now waits until its holder is reachable.

## Other decisions

- A snapshot includes the movable cells that it reaches. Otherwise a chain of n boxes takes n rounds of 10 ms.
- Daemons and their cells go to one server. `box-update!` may not use a proxy, and `whereis` defaults to the local node,
  so scattering a service could break it. Above 1,024 daemons, memory matters more, and they are spread.
- Names travel in the process's snapshot, so that its own `whereis` and `unregister!` work at once. Names of processes
  that had left earlier, or were never local, are registered by a request.
- Supervisors log in Scheme. A daemon that died through a link was silent for the same reason, since a link counted as an
  observer. Logging at the origin would repeat each supervised failure, so the last process of the chain logs.

## Two more losses in a drain

Found by trying the documented limits on real nodes.

- With 45 daemons of 2 MB on each of two nodes of 256 MB, the drain reported success and 7 daemons died of
  `memory-limit`, unlogged. The destination now reserves the memory before it votes, up to 90% of the owner's share.
- A daemon that had saved `(current-output-port)` lost all of its output once its former node was gone. Such a port now
  falls back to the present node's log.

## Many cells

Eight drains in a row of a daemon with 50,000 exported boxes, with eight writers, on an overloaded machine. The drains took
2.3, 5.6 and 8.9 s, and in the fourth the node was reported down. A drain step visits every export, and the next was due 10 ms
after its start, so steps ran back to back under the node's lock. With the interval at four times the step's duration, all
eight took 1.8 to 5.7 s, and three counters each had exactly the 13,756,468 updates that were made.

## A name that seemed lost

After a drain and restart of the first machine's only node, a new client found no name in 3 of 12 runs. I looked for a race in
the handover, but the name had moved. The node had no `--join` address, so it came back as a cluster of its own, reported ready,
and was merged by a peer up to 3 s later. It now first tries the members that its store remembers, for 1 s.

## A false report of a late failure

One simulator seed reported a proxy operation that was still pending 5 s after its home crashed. The guess was a request queued
behind one at a former home. A trace showed that the caller was the crashed home itself. Operations at the home used to be
instantaneous, so the check had never needed to exclude callers that no longer run.

## A holder that the home has not heard from

A node that got its proxy from a third one is unknown to the home until it registers, so a drain could end before its request arrived.
Making a forwarder wait for the confirmations of its own notices was rejected on paper: two nodes that have forwarded a cell to each other
would wait for each other. It waits instead until its grants are released, which follows the registration. If the forwarder has exited, only a
timeout is left, so a drain within 3.5 s of a holder's exit takes the rest of that time.

A review found that the simulator's 5 s check had become too weak. It exempted an operation whose caller *knew* of a successor, although a
notice does not end a request to the former home. It now exempts it only if no request for the cell is pending there.

## A false loss after a drain

`test_first_messages_survive_the_end_of_a_drained_home` failed once with SIGSTOP, and passed 140 repeats. Beside four busy loops it failed
3 times in 153 runs on one or two cores. I suspected the location lookups, but the failure was an error in the client after 3.5 s. Its spawns had been
applied, but an acknowledgement waits 250-500 ms for a packet to join, and the drain and the SIGSTOP fitted into that time. A client that subscribes to the
node gets one with its gossip, which made the failure rare. With five nodes, a direct test failed for two of four. Each drain step now flushes the acknowledgements.
The test then passed 169 of 169 runs on the two loaded cores.

## A `--load` program after a restart

The drain moved the program's processes, and the restart started them again. The first test also showed that no drain of such a
node had ever completed: the idle main process could not move. It now exits with its program.

| Option | Verdict |
| --- | --- |
| Do not move those processes, or always replace them | Loses the state of a service at each upgrade. |
| Never run the program again | A changed file has no effect, and a service that each node registers under one name is missing. |
| Move them back | Their cells stay behind, where `box-update!` cannot reach them. |
| Adopt them if the text is the same and they kept their names, else replace them | Chosen. The facts travel in each process's owner, so there is no record to store or hand over. |

A server that is unreachable during the start is taken to have none of them, so a partition at that moment can still leave two.
