# Rebalancing

## Problem

Repair stopped at two holders and three replicas on distinct machines. A cluster that grew from one machine to eight kept everything on
three, and a machine that returned from a partition got nothing of what had been put meanwhile.

## Decisions

The rejected options were ruled out by estimate.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where should a copy be? | A hash of the name: it discards the round-robin placement of puts, and Poisson loads make a map wait for the fullest node. | Wherever it is, until a store is clearly below the others. |
| Who decides? | One planner: 42 GB at 25 MB/s take 28 minutes. | Each store leader pulls, from the index that it already has. Seven new machines work in parallel. |
| Which files? | In key order: a new machine would take all shards of one book. At random: Poisson again. | Ranks from the golden-ratio sequence over the keys. |
| When? | Continuously: one large put would push other users' shards around in calm. | Only after a change of the servers, with hysteresis: start below 3/4 of the fullest store, and stop at the mean. |
| How is a replica removed? | A second removal path. | The replaced one is moved to the end of the list, and the existing surplus rule decides. |

## Wrong guess

A paused machine never sees the others go down, so its view of the servers does not change and it never started a round: 0 of 160 holders
after it resumed. A gap between two of its ticks now counts as a change.

## Figures

Simulated, with 80 equal datasets and growth from each of 1 to 7 machines to 8: every machine ends within 20% of the mean for holders
and for replicas, a task every 100 ms never fails or takes longer than that, and nothing moves afterwards. The effect on the latency of
real requests was not measured.

## Current rules and thresholds

The shards of one book spread over all machines.
