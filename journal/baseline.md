# The baseline

The tag `baseline` is commit 6c897d1c2a008914030837c9c90fb43addfc7c3e, the first that runs the whole
job with the driver. It has the router and the core tokens. Its native tier is present but off, so it
interprets.

The comparison below is with the commit "Prefetch dataset locations on clients". Runs alternated, with
seeds 1 to 3, and every answer was right in all six:

    bench/main_job/run.py --alate BINARY --rate-scale .25 --duration 20 --seed N

That is 8 nodes pinned to 8 cores, 8 clients, 48 shards of 1 MB, a quarter of the fleet's arrival
rates, one small batch job, and 10,000 ticks/s. The 32-core machine was shared, at a load of 40 to 50,
so the tails are noisy, and with this few jobs a p99 is the maximum.

| | Baseline | Later commit |
| --- | --- | --- |
| Desk VaR p50, ms | 242, 224, 224 | 28, 24, 20 |
| Desk VaR p99, ms (13-25 jobs) | 987, 1,042, 3,615 | 46, 35, 59 |
| What-if p50, ms | 23, 26, 26 | 6.8, 6.6, 7.0 |
| What-if p99, ms (90-95 jobs) | 852, 507, 1,615 | 87, 26, 27 |
| Monte Carlo p50, ms | 1,259, 1,078, 1,313 | 101, 108, 93 |
| Tick p99, ms | 33, 53, 46 | 20, 15, 17 |
| Million valuations per core-second | 1.55, 1.46, 1.47 | 15.2, 14.3, 14.4 |

At the fleet's full arrival rates the baseline does not keep up on these 8 cores: in a 10 s run desk
VaR had a p50 of 5.3 s and a p99 of 9.5 s. It was not run on the real machines.
