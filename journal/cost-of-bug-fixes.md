# The cost of the bug fixes before 0.4.0

The runs compare 42e69fbb, before the fixes, with 31b0b96b. They show no slowdown beyond the noise, which is large:
the desk p50 of one commit varies by 30%, and its p99 by up to a factor of 2.2. Three runs cannot exclude a cost of 10%.

## Method

Both commits were built with `make` on a dedicated machine, a virtual one with 32 AMD EPYC cores and 128 GiB, whose host had other tenants.
They alternated for three runs each, the earlier commit first, without a warm-up. Each run did the following, in this order:

- **Kernels:** `alate run --threads 1 bench/pricing/driver.scm -- KERNEL 5` for the 22 files of `bench/pricing/kernels`. Each time is the minimum of five calls.
- **Ping-pong:** `bench/local/run_benchmarks.py --only ping_pong --repeats 3`, which gives a median.
- **Two nodes:** `bench/network/run_node_pair.py --paths tcp --benchmarks throughput round_trip --repeats 1`.
- **Sockets:** a program that is not in the repository, three times. Two processes on one node with two threads use binary ports from `tcp-connect` and `tcp-accept` on loopback.
  They echo one byte 10,000 times, and then upload 100 MB in writes of 100 KB, until the reader confirms the byte count.
- **Risk workload:** `bench/main_job/run.py --fleet --shard-mb 2 --duration 30 --timeout 30`: 150 nodes and 400 clients.

## Results

Each cell lists runs 1, 2 and 3.

| Risk workload | 42e69fbb | 31b0b96b |
| --- | --- | --- |
| Desk VaR p50, ms (168 jobs) | 32.8, 40.0, 31.0 | 31.9, 41.3, 33.2 |
| Desk VaR p99, ms | 193.2, 148.2, 86.5 | 103.6, 146.4, 94.4 |
| What-if p50, ms (791 jobs) | 14.2, 17.6, 13.0 | 13.9, 18.4, 14.3 |
| What-if p99, ms | 39.8, 68.5, 39.4 | 37.1, 48.3, 33.0 |
| Monte Carlo VaR p50, ms (16 jobs) | 72.7, 89.8, 71.3 | 70.7, 86.1, 82.5 |
| The slowest Monte Carlo VaR, ms | 147.9, 198.7, 131.0 | 115.3, 123.9, 108.9 |
| Tick p50, ms | 7.2, 7.5, 6.8 | 7.2, 7.9, 7.2 |
| Tick p99, ms | 18.2, 22.1, 14.2 | 16.5, 19.1, 16.5 |
| Million valuations per core-second | 24.8, 20.9, 26.4 | 24.5, 23.5, 24.2 |
| Busy server cores | 21.1, 21.3, 21.1 | 21.7, 20.9, 21.4 |
| Server memory at the end, GB | 17.0, 18.3, 19.4 | 18.4, 18.4, 19.6 |
| Checked answers | 1,002, 999, 1,004 | 1,002, 1,000, 1,003 |
| Wrong answers, failed jobs and lost ticks | 0, 0, 0 | 0, 0, 0 |
| Seconds that the cores waited for the host, in the whole run | 83, 125, 23 | 60, 155, 45 |

| Other benchmarks | 42e69fbb | 31b0b96b |
| --- | --- | --- |
| Kernels, geometric mean in ms | 4.20, 3.38, 3.66 | 4.24, 3.36, 3.94 |
| Kernels, total in ms | 178.8, 132.6, 148.8 | 184.4, 135.3, 148.4 |
| Ping-pong, million messages/s | 12.3, 13.8, 12.8 | 11.9, 12.4, 12.7 |
| Two nodes, million messages/s | 5.97, 9.69, 8.24 | 8.93, 7.73, 10.4 |
| Two nodes, million messages per CPU second | 3.05, 4.93, 4.11 | 4.45, 3.92, 5.14 |
| Their round trip p50, µs | 23.1, 28.1, 28.1 | 20.0, 20.0, 20.0 |
| Their round trip p99, µs | 75.1, 91.1, 77.0 | 59.1, 58.9, 62.9 |
| TCP echo, mean µs of each repeat | 122/125/147, 111/119/112, 124/116/107 | 122/102/101, 96/97/110, 113/92/109 |
| Upload of 100 MB, ms of each repeat | 46/40/47, 45/43/35, 48/45/46 | 35/47/33, 33/32/41, 39/45/26 |

The kernels' printed results had the same checksum in all six runs. They were not compared with their NumPy twins.

- The desk p99 missed its target of 100 ms in two of three runs of each commit. The what-if p99 missed its 25 ms in all six.
- Ping-pong was slower in all three pairs, by 1 to 10%, and the servers' memory was larger, by 1 to 8%. Both medians lie within the earlier commit's range, so neither cost is established.
- The round trip between two nodes was shorter in every run of the later commit. The cause was not investigated. The socket times are lower too, but their ranges overlap.
