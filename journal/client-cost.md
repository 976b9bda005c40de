# What a wide job costs its client

## The problem

In fleet traces, receiving, decoding and reducing 5.5 MB of results took a client longer than the desk VaR's whole target. With 400 clients and 20 jobs
a second, nearly every job finds its client's memory trimmed, so the cost of a first job is the one that counts. Half of that is in the kernel.

## Huge pages were a wrong guess

A loop that mapped, touched and unmapped had shown huge pages at 0.06 ms per MB against 0.85. It reused the pages that it had just freed.
These virtual machines report free 2 MB blocks to their host after 2 s. Touching blocks of 16 MB on two of them, in ms per MB:

| | Not recently used | Just freed |
| --- | --- | --- |
| Small pages | 0.7-1.6, and up to 6.0 | 0.5-0.7 |
| `MADV_POPULATE_WRITE` | 0.5-1.1, and up to 5.9 | 0.5-1.6 |
| `MADV_HUGEPAGE` | 3.2-5.5 | mostly 0.04 |

So the aim is to touch less memory. A heap now gets huge-page chunks from 32 MB instead of 8 MB. The effect of that change alone was not measured.

## Changes

**Results.** A value is decoded at its final address, not through a buffer and a message. The results of a map go straight to the old generation and count as
live, so no collection copies them. A hash table with fixnum or symbol keys travels without its links and buckets, in under 13 bytes per float entry. Segments keep
the general encoding, because their hash names them. Walking a table copies its entries to a vector, half the size of the association list.

**Arguments.** Before a map, one pass compares consecutive elements and moves what they share to copy-on-write segments, with one collection. Detecting repeats
while encoding was not built: it costs a collection per structure, and cannot know how many repeats follow. One segment for all structures would send the whole book
to every executor, so structures that overlap are still encoded per task.

CPU ms of a fresh client's first `bench/main_job` job, on 4 local nodes. Each range is over three alternating runs on 32 cores at a load of about 45.

| Job | Before | Results | Results and arguments |
| --- | --- | --- | --- |
| 1,000 hash tables of 500 floats | 99-112 | 56-69 | 56-69 |
| 1,000 lists | 61-75 | 44-55 | 49-62 |
| 1,000 f64vectors | 42-48 | 40-50 | 37-69 |
| 2,000 arguments that share two vectors of 500 positions | 182-249 | 257-259 | 24-35 |

The last job's resident growth fell from 95 MB to 6 MB, and its latency from 350-429 ms to 108-151 ms.

## What did not improve

Decoding in place was expected to halve the page faults of wide results. They fell from 7,700 to 6,800 for hash tables, and stayed near 5,000 for lists. The receive
buffers, the packet backlog and the malloc arena of each thread are the untested suspects.

A loop of `async` costs its client about 70 µs of CPU per task; contention for a mutex and context switches lead its profile.
