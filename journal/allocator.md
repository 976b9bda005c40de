# The allocator, and keeping free pages

## The problem

In `bench/main_job`, glibc's `malloc` and `free` were 4.7% of the executors' samples and 7.4% of a client's. The kernel was 41% of a client's: a desk VaR took 1,200 page
faults at about 4 µs each on a virtual machine. Each thread had its own arena, so the pages that the I/O thread had freed did not serve the worker that decodes, and every cycle of the
node collector trimmed all arenas, so nearly every job found none. The roofline is no fault at all for a job that is no larger than an earlier one.

## Method

Timings on the shared host vary by 1.3x, so the builds of one comparison ran at the same time on the same cores. The load is 100 desk VaRs of all shapes but settings, one after another,
from 25 clients on 8 nodes. Each client runs only four, so half of its faults are first touches that no allocator avoids.

## Options

| Linked statically, default options | glibc | tcmalloc 2.10 | jemalloc 5.3 | jemalloc, one arena |
| --- | --- | --- | --- | --- |
| Executor samples in the allocator | 3,247 | 1,507 | 1,343 | |
| Client samples in the kernel | 2,561 | 1,579 | 1,367 | |
| Anonymous memory of an idle node, MB | 1.5 | **9.4** | 3.4 | 2.2-2.5 |
| Bytes per idle process | 355 | 356 | 356 | 356 |

tcmalloc would take 8 GB more for 1,000 idle nodes. An allocator of our own could save the last 0.7 MB, but would repeat jemalloc. So: jemalloc with one arena. `BlockAllocator` stays in
front of it for messages and frames, since its inline path is a few instructions, and it keeps workers off the arena's locks.

| Each change by itself | Before | After |
| --- | --- | --- |
| jemalloc with retained pages: executor ms; client ms per desk VaR | 171; 15.4 | 157; 13.1 |
| Its page faults: executors; client | 1,213; 1,058 | 705; 642 |
| `lg_extent_max_active_fit`: client ms for 1,000 hash tables; its free resident MB | 26.8; 400 | 16.9; 50 |
| The same option: executor faults per desk VaR | 676 | 593 |

## What went wrong

- **Hash table results became slower than with glibc (26 against 19 ms).** I blamed the purge of adjacent free pages above 8 MB, which was real but small (17.9 against 16.9 ms). The statistics
  showed 400 MB of dirty pages: by default jemalloc never splits a free range that is over 64 times the request, so once the results of a job had coalesced, none was reused.
- **`oversize_threshold` does not apply to arena 0**, which exists before the option is read.
- **A node that relays a 4 MB graph grew by 20-28 MB, against 11-15**, and failed `test_large_graph`. Three queues in a row double, and each outgrown size stayed resident. Sending every block of 512 KB
  to the eager arena gave 11-14 MB, but heap chunks and the temporaries of built-ins would fault at each use. The queues now discard their own pages: only on growth 14-20 MB; on every free from
  256 KB, 10-16 MB but 30% more faults on executors; from 768 KB, 11-17 MB and no more faults.
- **Retaining on idle servers** left 22-31 MB after a broadcast. Only clients and servers whose shared space is growing retain.
- **Purging every 20 ms near `--max-memory` was not enough.** `wide_sum_exceeds_max_memory` peaked at 266 MiB once. With a decay time of zero in that state it is 162-233 MiB, and glibc's 158-246.
  That state ended as soon as it had taken effect, so most peaks came outside it. It now lasts 2 s, and the peaks are [128-172 MiB](intermittent-tests.md#margins-find-more-than-repeats).

## What remains

A client's first job of each size still faults. Its results are copied five times between the socket and the heap (TLS, the transport's queue, the channel's reassembly, the payload, the decoder): `memmove` is
29% of a client that receives lists. `MADV_POPULATE_WRITE` through extent hooks would save about a third of each fault's cost (see [client-cost](client-cost.md)); it was not built.

With ranges, this entry and the shared code together, against cbcf1865 at the same time on the same cores (one run): executors 203 to 125 ms per desk VaR, and the client 14.1 to 13.5 ms with the profiler attached.
The kernel is then 25% of the client, and compiling the code that builds and reduces a job 18%.

## Current rules and thresholds

A node keeps no free memory while its resident size exceeds three quarters of `--max-memory`.
