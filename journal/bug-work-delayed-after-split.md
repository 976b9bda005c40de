# Work stays delayed after a split of 150 nodes

- **Found by:** The fault test on 150 nodes.
- **Symptom:** Reproduced on one machine, with 8 simulated machines, 400 shards of 20 MB, 100 clients and splits into four pairs for 10 s, with
  `bench/main_job/run.py`. Every answer that arrived was right.
  - Half the arrival rates, no ticks, no assigned settings, one split: the slowest job took 22 s, and latency was normal 11 s after the heal. 2 of 474 jobs failed with "lost too often".
  - The full rates with ticks and settings, two splits, on a machine that other work kept saturated: a tenth of the jobs without a setting that began in the first split took over 70 to 98 s. Of 1,912 jobs, 24 failed and 4 timed out.
  - 0.6 times the rates, no ticks or settings, one split, and no failed job: the slowest job took 11.5 s on 32 nodes with 200 shards of 4 MB, 10.3 s on 152 nodes with 1,200 of 1 MB, and 14.2 s with 300 of 20 MB. So the delay beyond the split grows with the bytes and the load, not with the number of nodes or shards.
- **Cause:** Not established. The servers' memory grew from 28 to 37 GB in the first run and from 27 to 62 GB in the second, which fits each side loading the shards that it lacks. In the second run, jobs that read a setting took over 2 minutes even if they began before the split: each of their tasks makes hundreds of round trips.
- **Fix:** None yet.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** None.
