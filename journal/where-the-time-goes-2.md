# Where the time goes, second run

## The question

Since [the first run](where-the-time-goes.md), tasks run in ranges on few executors, settings are read speculatively, heartbeats have their own path, and the catalog's supervisors send less.
On one host the desk VaR's p99 fell from 5 s to 94-159 ms. Does that hold at full size, in calm, in the failure minute and in overload? Do batch jobs still fail for the catalog on 150 machines,
and are ticks still lost in a burst? One host has no real round trips or separate kernels, and too few cores. The smallest clusters that can answer are the two layouts themselves.
