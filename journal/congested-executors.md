# Congested executors, and the storm of hedges

## The question for real machines

The slowest desk VaRs of [the second run](where-the-time-goes-2.md) waited for machines that the host stalled. One host has neither those stalls nor separate kernels, so it cannot say what
each remedy gains. Two runs used both layouts, and two more the packed one, for 104 core-hours in all.

## Method

A temporary build logged every frame of tasks, and **switched each remedy on or off at random, on all machines together, by a hash of the time**. Jobs were grouped by their arrival, and a regression of the logarithm
of latency on the switches, the width and the size gives each effect, with a bootstrap over time slots. Slots of 2 s gave errors of 7-10%, and slots of 0.5 s 3-5%: the hosts drift within seconds, so consecutive runs resolve nothing below 30%.
The load was the full one at 50 jobs/s, with shards of 4 MB, for 90-100 s: 3,500 what-ifs and 800 desk VaRs per layout. Times are p50 / p90 / p99 in ms.

## What the traces showed, in the spread layout

- A machine's timers were over 12 ms late 1.3-1.6 times a second: by 18 ms at the median, 50 at p90 and 200 at p99. So nearly every wide job meets a stall of 45 ms.
- **Stalls are predictable.** The 18% of machines whose recent mean delay exceeded 1 ms had 65-72% of the next stalls over 40 ms. A machine stays slow for tens of seconds. No entry can learn that, since it has a job every 7 s.
- **Hedges fired far too often.** Executors started 55% more top-level tasks than there were. The probe's timeout of 12 ms is the p90 of an ordinary round trip, so clients hedged whole maps for a late entry. That spent their budget, and the
  few hedges that mattered were then refused for hundreds of ms.
- 810 sums discarded 962 partial sums. A relay added a late executor's result to those of all others, after its hedge had won.
- The hedge of a straggler went to the client's next entry, which did not know the first attempt's executor, and refused it.
- "Interactive work waits for a worker" was nearly always true, because ticks are interactive. It made executors refuse hedges, and made entries look saturated.
- From the code: a client had connections to only 64 machines. Each other executor asked all 149 for a relay before its first result, which then depended on a third machine.

## Each change by itself

| Switch | Spread: change of a what-if; desk VaR | Spread desk VaR, off; on | Packed: what-if; desk VaR | Kept |
| --- | --- | --- | --- | --- |
| Avoid congested executors | **-21%; -16%** | 145 / 370 / 839; 126 / 332 / 576 | -5%; -6% | Yes |
| A costly hedge outlasts the jitter, and waits while results bypass the entry | -1%; -2% | 137 / 376 / 938; **134 / 316 / 587** | -3%; -2% | Yes |
| Hedge stragglers after 15 ms instead of 30, four times as many, and flush partial sums early | +9%; +4% | 134 / 349 / 725; 136 / 358 / 826 | -1%; -1% | No |

Each of the first two also removed a third of the hedges for silence, from 29 to 19-20 per 100 tasks. A p99 of 400 jobs is the fourth slowest, so trust the p90.
Changes without a switch were measured only together, between the first two runs: hedges that a client refused fell from 42,000 to 12,000, and discarded partial sums from 962 to 456.

- Relays add neither the result of a node that was silent nor that of a small hedge to others. Either side of a race can then be dropped without a rerun.
- The budget of hedges also refills with time, and a straggler's hedge takes its first attempt's entry.
- Only tasks and computations count as a backlog, and a client connects to 256 machines.

## Who tells whom

| Option | Assessment |
| --- | --- |
| Each node learns from its own probes | It existed. An entry needs 2.5 late answers, and meets a given machine once in a minute. |
| A field of the member record | Not built. Each change is flooded and wakes every client, and it would need a lifetime of its own. |
| Read the steal time or PSI of the kernel | Not built. Late timers also show a paused process, a long hold of the lock and a cgroup's quota, and the simulator has them. |
| The executor sends notices to the others, only while it is congested | Built. A fifth of 150 machines cost each node 40 frames a second. |

The delay is a cost of *opening* an executor, in the times of one task, so long tasks ignore it, and the existing move after 250 ms corrects a wrong estimate.
Clusters of under four executors send no notice.

## Hot shards

A dataset gained a holder only if it overloaded one by itself, and only on a node with an idle worker, which batch work never leaves. Now a holder with a backlog offers its most used dataset to an executor that is not congested. That node loads
before it commits: in the other order, tasks were misplaced, and a misplaced task bypasses the entry from then on.

Spread, at 300 jobs/s for 36 s, a desk VaR took 332 / 1,017 / 2,494, against a median of 2,466 and a p99 of 28,749 in the second table. In a burst of 900, 430-530 jobs/s finished, against 342.
Those are other machines and smaller shards, and include the avoidance, so the copies' own gain is not known.

## The second after a machine's loss

Packed, with shards of 20 MB, 24 of 2,700 jobs took 1 to 3.2 s, nearly all within 6 s of a cut or a pause. The traces show three causes.

- **A substitute was a holder before it had loaded anything.** Its tasks were misplaced three times, and then waited 0.9 s for the load. A notice now says that a node lacks datasets, and it is then the last choice where it substitutes.
- **A misplaced task bypasses the entry, but its client had never looked up the dataset.** Every later hedge was dropped for lack of a holder, until the node-down. Such a hedge now uses an entry.
- A map that waited to send a segment to a dead entry was hedged after 310 ms. The wait is now four probe timeouts.

Three wide jobs with spawned processes waited 1.7 s for a few tasks on one machine, without a stall. I suspect loads of datasets that its substitutes had evicted; that was not traced.

## Wrong guesses

- I began with a backlog signal that counted ticks. It marked half of the spread machines, and every packed one, as congested.
- I expected earlier hedges to be the remedy. There were too many already. A hedge takes four hops and a cold executor, 25-30 ms, and half of the silent nodes answer within 37.
- I expected the OS scheduler to be the packed layout's problem; see [executor-priorities.md](executor-priorities.md).
