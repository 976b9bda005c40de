# Fanning a map out through relays

## Problem

A client placed every task itself. On 150 nodes, a map with a captured book of 70 KB sent 10,100 KB, looked up each dataset first, and
received every term of a sum: 917 ms on 100 Mbit/s with 20 ms of delay. A silent node was hedged after 50 ms, twice the target of a compact job.

## Options

| Option | Assessment |
| --- | --- |
| A tree of nested tasks, in Scheme | The prototype: 78 ms with partial sums. One task's claim claims its whole subtree, so the loss of an inner node fails tasks that had no effect. |
| Relays that hedge and rerun by themselves | Not built. It saves one client round trip in a failure, but the caller must then judge claims of attempts that it has never heard of. |
| Relays that only place, forward and add | Built. The caller still numbers every attempt, so the rules for claims, sleeping clients and outcomes did not change. |

An attempt leaves the tree when it needs its caller. It also does after 2 s, or the loss of an entry would restart an hour of work on every machine.

## Results

150 nodes on 8 virtual machines of 4 cores, otherwise idle; a round trip between them takes about 3 ms. The job revalues 2,000 positions in 500 scenarios over 640
shards. Times are p50 of 21, in ms. "Before" is 3b9b738 on another set of such machines, not alternated. "After" also has one executor per machine and the vectorizer.

| | Before | After | Client sends, KB |
| --- | --- | --- | --- |
| `dataset-map`, book captured | 61-82 | 30 | 10,100, now 94 |
| `dataset-map`, book as arguments | 23-24 | **27** | 160, now 119 |
| `dataset-sum`, book captured | | 20-24 | 94 |
| One empty task | 3.3 | 3.4-3.9 | |
| `dataset-map` on the slow link | 917 | 260-299 | |
| `dataset-sum` on the slow link, three runs | | 54, 58, 55 | 94 |

The cost of the entry is one more hop: a `with-dataset` takes 6.6 ms, where an empty task takes 3.5. The slow link misses its target of 45 ms. Its floor is about
38: 24 for an empty task, 8 to upload, 3 for the second hop and 3 to execute. A trace of the nearby sum shows where the rest goes: 3-4 ms on the client before it
sends, 2.5 at the entry to decode, place and encode, 3 on an executor, 0.4 for each of two merges, and 5-15 from the entry's send to the slowest of seven replies.

24 clients ran that sum 18 times a second in all, with no other load, and checked each answer. All were right. The faulty machine was an executor, and
eligible as an entry. Each row is one run.

| Fault | Jobs | p50 | p99 | Max |
| --- | --- | --- | --- | --- |
| None | 1,257 | 24 | 43 | 58 |
| One machine loses 3% of the packets that it sends | 1,277 | 25 | 54 | 71 |
| One is 30 ms slower | 302 | 22 | 57 | 106 |
| One is paused for the whole minute | 1,066 | 25 | 63 | 1,549 |
| One is paused for 8 s three times, later build | 1,072 | 24 | 72 | 1,491 |
| The same four times, later again | 1,074 | 20 | 76 | 1,588 |

## Wrong guesses

- **Hedges were not summed**, so that partial sums could never overlap. A false hedge then returned 2.5 MB. When a shared link was slowed, jobs took up to 4.4 s
  for several seconds. With attempts of one number summed, the slowest job in the same transition took 80 ms; only the first run also had a paused machine.
- **A probe measures the peer.** It also measures the client's own link. Results in transit looked like silence and stragglers, so a map on the slow link sent 148-181 KB, and its slowest of
  21 took 454-622 ms. With hedges held back while bytes arrive, it sent 95 KB and took at most 296 ms, in one run.
- **The pacer retried a level whenever a task ended**, placing up to 1,024 blocked attempts afresh. At ten times the fleet's arrival rates that was half of the node lock's time, and a desk
  VaR's p50 was 11.9 s. A later build, which retries only when a window opens, had 0.63 s; it contains other changes too.
- **The job of 1.5 s in a pause** was blamed first on a spent hedge budget, and then on clients that chose another node of the silent machine as their entry. Both were possible, but
  neither fix removed it. The job starts 3.5 s into the pause, when the executor is declared down and the other nodes of its machine inherit its datasets. A machine is now avoided after one of its
  nodes times out. That change has not been measured.

Not measured by themselves: sending the bytes that arguments share once, keeping the nested tasks of a wide map on their parent's node, and a separate urgency
limit for interactive accounts. The second level of relays has run only in the simulator.

## Deleted

Tied attempts, which started a map of up to four tasks twice: a paused holder now costs such a map one probe timeout. The client's prefetch of dataset locations. The dispatcher's
tick over all groups.

## Not solved

- A captured value of over 192 KB is fetched from an earlier recipient. If that one is silent, the download waited for the failure timeout; see job-latency.md.
- A task still costs 16-30 µs of server CPU, with no single large item in the profile.
- An entry does not count attempts that have become direct, so it balances later tasks against long ones only by reported load.
