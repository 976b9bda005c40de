# Shapes and layouts that the main job's benchmark lacked

Model reviewers measured three costs at 320bb45a that `bench/main_job` could not show:

- A load that reads daily snapshots from lists and records, in blocks of few scenarios, took 115-141 ms of Scheme code per desk VaR, against 37 here. The vectorizer gained only 1.6x on it.
- 150 separate machines took 510 ms of CPU per desk VaR, against 60-78 on three executors, and new code cost 2.3 ms per executor reached.
  The benchmark's nodes always shared routers, and its redefinitions changed one literal, which a cache keyed by structure would absorb.
- A round trip of 3 ms tripled the median. Loopback hides every change that saves a round trip.

## Decisions

**Redefinitions.** A structural one composes 4 to 6 of eight operations into a term of the volatility skew (`skew.py`). A literal one keeps the client's
structure. A fixed list of variants was rejected, because 400 clients would soon have cached all of them. In 600 s of arrivals, 1,253 of 12,113 jobs
follow a structural change, with 1,232 distinct structures. The operations are arithmetic, so that this measures new code and not gaps of the vectorizer.
With one NumPy operation made wrong on purpose, a run of 3 s reported 48 wrong answers.

**Snapshots** are a third value of `instruments`. A dimension of their own would have covered half of all jobs and overridden two other dimensions.
Blocks of 10 to 25 scenarios on 1,000 shards would be 20,000 processes or more for a desk VaR, so the shard count is capped instead (25 for a desk, 5 for a what-if).
This shifts the mix towards few shards and splits by scenario; `--instruments options mixed` restores it. Each shard holds its 500 snapshots in addition to `--shard-mb`.
Datasets have new names, so that a cluster with older shards gets new ones.

One run each of 3 s on two nodes of a loaded host, with constants, 1 to 5 shards and splits by scenario, in million valuations per core-second:
options 18.6, mixed 15.1, snapshots 9.1. All three include the same Monte Carlo arrivals, which read no snapshots.

**The spread layout** starts one `alate node` per machine. All share the cores of the packed layout, so that CPU per job is comparable.

**The round trip.** netem is not in every kernel, and namespaces with tap devices need privileges and more packages. Instead, each machine advertises
127.0.0.2, where its own relay process delays each direction by half of the round trip. epoll rounds timeouts up to milliseconds, so the relay waits in `select`.
With 3 ms, the median call takes 3.6-3.7 ms from a client and between machines in both layouts, and 0.014 ms within a machine; without the relay, at most 0.06.
The report prints the measured value. The relay is not a network: it loses nothing, TCP does not see the delay, and its CPU time is outside the servers' figure.
It has not been run under `--fleet`, where Python may limit it; compare the tick latency with the round trip before trusting such a run.

## What failed

Arrival times and shapes came from interleaved draws of one generator, so one more draw per job removed the only Monte Carlo job from the integration test's two seconds.
Arrivals are now drawn first. Runs that narrow the shapes therefore have the same arrival times.
