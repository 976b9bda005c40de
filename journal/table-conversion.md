# Converting tables for DuckDB

## The problem

With 5 million rows of four columns on four cores, Parquet and SQL took 3 to 9 times as long as Polars (target 2). A table is vectors of tagged values with a UTF-32 string per cell, and one thread converted
each value. All figures are from a virtual machine at a load of 60 to 90 on 32 cores, so CPU time is the steadier one.

## The roofline

The table's four vectors are 160 MB. Fresh huge pages cost 1 to 1.8 ms per MB on this machine, whose host must supply them, so a read cannot take under 160 ms of CPU in the node; Polars reuses its allocator's pages.
DuckDB alone, from a table of its own, takes these CPU times, against Polars' whole operation:

| ms of CPU | Read | Write | Group | Sort | Window |
| --- | --- | --- | --- | --- | --- |
| DuckDB alone | 180, and 75 to deliver the result | 900 | 125 | 1,500 | 1,350 |
| Polars | 330 | 650 | 520 | 7,000 | 550 |

## The changes

| Change | Gain |
| --- | --- |
| Chunks of 65,536 rows, each converted by any thread, with a dictionary for text, dates and decimals, and integers in 1 to 8 bytes | The message shrinks from 180 to 70 MB, and the strings in the heap from 160 MB to 1 MB. CPU of a read 1,780 to 1,330 ms, of a group 700 to 450 |
| A helper stays after a large message if its memory is under 1/16 of the share | No start of DuckDB, and no page faults in the channel: a read 1,330 to 760 ms, a group 450 to 320. The machine's load fell in between |
| `duckdb_query` instead of a prepared statement | In DuckDB 2.0 a prepared statement runs its last pipeline on one thread. Wall time of a read 580 to 310 ms, of a sort 3,570 to 1,830, of a window 1,980 to 770 |
| `write-parquet` sorts by the row index | The C interface gives a table function no batch index, so an ordered `COPY` ran on one thread. It costs about 450 ms of CPU and a copy of the table, so it needs three threads. With the first two changes, 1,510 to 840 ms |
| No lookups while 16,384 keys in a row are nearly all distinct | Hashing was a quarter of a read of unique identifiers and timestamps |
| A thread per 256 MB of free share, and no sort unless 12 copies of the table fit | The least `--max-memory` for 144 MB of floats on 32 threads had risen from 750 to 1,250 MB for a read, and from 850 to 1,950 for a write. It is now 450 and 850 |

Rows with equal text now share a string, as they already did after `table-join`. Read-only strings would make that invisible, but then a table would point into a segment, which each send and dataset would have to resolve.

## The result

Medians of three alternating runs on four threads, at a load of 130. The worst run of the new code is in parentheses.

| ms | Read | Write | Group | Sort | Window | Filter |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,470 | 1,670 | 1,060 | 5,940 | 2,730 | 880 |
| After | 500 (720) | 1,450 (1,830) | 300 (320) | 3,340 (3,850) | 1,310 (1,500) | 200 (230) |
| Polars | 230 | 550 | 900 | 4,510 | 680 | 55 |

At a load of 60, a read took 310 ms against Polars' 94, and a write 680 against 200. **So both still miss the target**, as does a filter, which keeps its order on one thread.

| Other tables: before, after, Polars in ms | Read | Write | Group |
| --- | --- | --- | --- |
| 100 rows | 6.2, 7.3, 1.3; the added query for the units of durations takes 1.5 | 5.7, 4.7, 1.9 | 3.3, 3.1, 0.3 |
| 50,000 rows of 203 columns | 720, 640, 200 | 1,310, 910, 240 | 230, 56, 6 |
| 2 million with unique timestamps and identifiers | 2,160, 1,080, 140 | 2,520, 1,560, 580 | 650, 240, 190 |
| 2 million with dates, decimals and nulls | 1,610, 470, 170 | 1,450, 670, 170 | 590, 230, 300 |

## Not done

- DuckDB's second C interface has batch indexes and would make the sort unnecessary. The package has no header, and the published signatures differ between builds.
- A query with parameters must be prepared, so its last pipeline still has one thread.
- Every column is sent, also one that the query does not read. DuckDB tells which it reads only once the query runs.
- A smaller `DICTIONARY_SIZE_LIMIT` saves a quarter of DuckDB's write, but stores a column of thousands of tickers as plain text.

## Wrong guesses

- A test of the least `--max-memory` passed only some runs, because a helper's memory is sampled. It was not kept; the figures above are from a bisection.
- The conversion was not the only cause: most of a sort's and a window's gap was the prepared statement. Per-thread CPU times showed it, and a profile of all threads did not.
- A tenth of a read was a spin in DuckDB's `RescheduleTask`. `read_ahead_depth` did not change it; it left with the prepared statement.
