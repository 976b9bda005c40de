# Repeating the full-size run

This procedure made [the second table](where-the-time-goes-2.md). With both layouts side by side (412 cores), steps 1 to 3 take about 8 minutes. All of that entry took 26.

## Machines

| Layout | Servers | Client machines |
| --- | --- | --- |
| Packed | 8 of 4 cores and 16 GB | 4 of 4 cores |
| Spread | 150 of 2 cores and 8 GB | 16 of 4 cores. With 4, the clients saturated them in the first run. |

Each needs `alate`, `alate-etcd` and `alate-etcdctl` in one directory, `bench/main_job`, `tools/testbed`, one secret file of mode 600, and `ulimit -n` at its hard limit. Client machines also need NumPy.
Before paying for machines, run `run.py` locally for a few seconds with exactly those files.

## Steps

Every machine runs `machine.py` with its own index: first the servers, then the client machines.

    common="--alate bin/alate --secret-file secret --servers HOST:7400,... --driver-count 4 --index INDEX"

1. On each server: `machine.py $common --data-directory data --output-directory results`. It serves all later runs.
2. On each client machine, a warm-up, which stores the shards in 90 s packed and 35 s spread. Every run has this form, with its own directory:

        ALATE_LOG=info machine.py $common --output-directory results/warm --fleet --tick-order shuffled --phases 0.5 --timeout 45 \
            --duration 5 --batch-lead 0 --burst-duration 0

3. The runs below. With a fault, pass `--start-at` a Unix time 30 s ahead, and schedule the fault from that time. A run starts in 10-15 s.
4. Copy the `results` directories and the servers' `data/*.log`, and release the machines. A driver's JSON file has up to 2 MB, and compresses well.
5. `breakdown.py SERVER_RESULTS CLIENT_RESULTS/*/full --interval 0 106` prints the tables of one phase. `merge.py CLIENT_RESULTS/*/full/driver-*.json` prints every shape, the ticks and all problems.

| Run | Options | Faults, in seconds of the load |
| --- | --- | --- |
| full | `--duration 200 --burst-at 30 --failure-at 106 --failure-duration 68` | The last server is cut off from 108 to 168. |
| full2 | `--duration 215 --burst-at 30 --failure-at 58 --failure-duration 157 --seed 2` | 3% loss on one from 61 to 86; the first is cut off from 91 to 151; a third is paused from 176 to 196. |
| alone | `--duration 55 --burst-at 40 --burst-factor 10 --batch-lead 0 --batch-jobs 0 --live-positions 0 --background-scale 0 --seed 4` | |
| step1 | `--duration 40 --rate-scale R --burst-at 20 --burst-duration 20 --burst-factor 2 --batch-lead 3 --phases 0.2 --seed 3`; R is 3 packed and 5 spread | |
| step2 | The same with `--burst-factor 1.5 --seed 5`; R is 8 and 15 | |
| burst | `--duration 70 --burst-at 10 --burst-factor F --batch-lead 3 --timeout 50 --phases 0.2 --seed 6`; F is 31.5 and 45 | |

## What the tables need besides

- **Run the old code on the same machines**, with another data directory. Two allocations differed threefold in the time of a valuation, and 14-fold in the old code's median.
- Run a bare UDP echo among the servers throughout. Under load its tail, and not the idle round trip, bounds a wide job.
- `ALATE_LOG=info` makes clients log `peer_timed_out`, as servers do. Compare its times with the `steal` column of that server's `server-*.csv`.
- Record `perf record -a -e cpu-clock -F 199` during a run, and run `perf report` only after it.
- In the rate steps the hot set moves at second 20, together with the rate.
- Ticks that are lost between `--failure-at` and its end are allowed, so look for false losses in the runs without a fault.
- Storing the shards took 3-4 minutes packed in the third run. A data directory can be reused: restarted servers need only about two minutes to load it.
- To compare two variants of the code, switch between them within one run; see [congested-executors.md](congested-executors.md).
