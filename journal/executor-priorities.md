# Priorities against batch work and ticks: nothing to gain

## Problem

In [the second run](where-the-time-goes-2.md), Alate's threads waited for a core three times as long as they ran, although 30% of the CPU was idle. That looked like batch work and ticks delaying interactive jobs.

## Options

Each was switched at random every 0.5 s on real machines, as in [congested-executors.md](congested-executors.md). The figures are changes of the typical latency of a what-if and a desk VaR, with errors of 3-5%.

| Option | Packed | Spread |
| --- | --- | --- |
| Niceness -10 for the router | +7%; +3% | No router: +4%; +8% |
| Time slices of 0.5 ms for the router and interactive work, and 20 ms for batch work (`sched_setattr`), so that the former preempt at once | +4%; +4% | +2%; -7% |
| Niceness -10 for the interactive work of a separate node too | No effect possible: +5%; +4% | -5%; -1% |
| Niceness +10 for batch work | 0%; 0% | -4%; +4% |
| No `BatchLimiter`, so that batch work uses every worker | +5%; +6% | 0%; -1% |
| A batch worker is boosted only when it takes the node's lock, not every 100 µs | +1%; +2% | +3%; +1% |

The two switches that could have no effect show the noise, and no other exceeds it. **The scheduler was left as it is.** Without the `BatchLimiter`, batch work could take the idle CPU for at most 6% of latency; that is a trade
against the number that matters most, so it stays.

A first run with slots of 2 s showed -17% ± 7 for the time slices, which I believed until the second. One effect in 32 at 2.4 standard errors is chance.

## What the waits are

By thread, on three packed machines: the executor's workers ran for 136-141 s and waited for 144-277, including their batch work at niceness 0. The other 18 nodes ran for 149-177 s and waited for 649-1,272.
So over four fifths of the waiting is by nodes that only handle ticks, which the router wakes together, and which run no task.

An executor's timers were over 12 ms late 6 to 200 times in 90 s, depending on the machine, with the same load on each. Under a fifth of those stalls were shared by the machine's other nodes. That fits a host that takes one virtual CPU
at a time (it took 1-22% of each machine), which no priority inside the machine can prevent.
