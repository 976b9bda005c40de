# Helper processes, for native libraries and SQL

## The problem

A quant could not call the firm's C++ pricers or read its Parquet history. Both need foreign code, and that cannot run in a node: two threads in QuantLib crashed five runs of five, four of them after a
wrong price, and a `-ffast-math` library changed Alate's own `exp`. DuckDB also needs the shared libstdc++, and `alate` must need only glibc. The targets were 5 µs per call, 0.1 µs in a batch, and twice Polars' time.

## The mechanism

One child process type, `alate helper`, serves both. A request and its reply lie in one growing memfd; a word in it says whose turn it is, and a socket carries a byte only when the other end sleeps.
The round trip of a socket was 4.3 µs in a prototype, which is the floor without spinning.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who waits | The worker for 300 µs, then the process suspends | Always suspending costs two thread wakeups per call. Always blocking lets a hung library stop the node collector. |
| Spinning | The node decides for both ends, spins up to 100 µs, and backs off to one probe in 1,024 calls after two spins over 10 µs | Ends that decide alone never meet: one sleeps while the other probes. `sched_yield` can give a batch worker a whole time slice. Both were reasoned, not measured. |
| The node is killed during a hung call | A pipe with `F_SETSIG` set to SIGKILL | `PR_SET_PDEATHSIG` follows the starting thread, and spare workers end. A watcher thread would make the helper multi-threaded. |
| Memory | A thread reads `RssAnon` and `RssShmem` every 20 ms, and kills a helper whose growth does not fit | `RLIMIT_AS` counts reservations. Charging first would make the memory review stop a Scheme process for a library's leak. |
| All helpers are busy | A queue, with a direct handoff by the caller that finishes | If a releasing loop may lease again, it starves the queue. |
| A migration during a call | Kills the helper and repeats the call | Waiting lets a hung call block a drain. |
| Two libraries, or two builds of one | Separate helpers for each content hash | One helper for all gave a rebuilt C++ library the inline variables and template statics of its first build, a silent wrong answer: g++ marks them `STB_GNU_UNIQUE`, which ignores `RTLD_LOCAL`. `dlmopen` allows 15 namespaces, each with its own glibc. Without a bound on idle helpers, 12 libraries on 32 workers took a client's share of 1,024 open files, so the oldest ends above three per worker. |
| A library that defines `gamma`, `step` or another name of libc | Its copy marks those symbols `STV_PROTECTED`, which gives the order of a linked program | Plain `dlopen` bound its own call of `gamma` to libm's: 359.13 in place of 200, as with Python's ctypes. `RTLD_DEEPBIND` would pair glibc's `free` with the executable's `malloc`. `DF_SYMBOLIC` needs a spare dynamic entry. A dependency, or a file without section headers, is not changed. |
| `libm.so.6` and `libc.so.6` | Loaded by name | A second copy of glibc from another machine is not safe. |

On a machine at load 59, a call took 1.3 µs at the median with four workers, and 4.7 with one (best 0.9); 0.10 µs in a batch; and a map of 80 µs calls 104 µs per element against 88 in Scheme on one worker, and 36 against 24 on four.

Writes to vectors are compared and copied back after the batch, all or nothing, because a write to a received vector makes the VM copy it and execute the built-in procedure again. Copying the first vector before
the second one threw would have applied the first write twice. A vector that occurs twice has one buffer, so aliasing is as in C.

## SQL

Tables reach DuckDB through a table function over the shared memory, found by a replacement scan. So a query creates no catalog entry, and nothing remains for the next one. User queries run in an instance without
file access, and Parquet in another. The helper opens each file itself and passes `/proc/self/fd/N`, because DuckDB would read `[a]*.parquet` as a pattern and `s3://` as a URL.

Date text stays `VARCHAR`: a type that depends on what the strings look like would make `LIKE` fail on some days' data. A column of only `#f` is ambiguous, and either reading is wrong for some query;
it is false, as in the Python package. Running the query under both readings and raising if they differ was rejected, because `WHERE NOT flag` would then fail whenever no flag is set.

| 5 million rows, 4 columns, 4 cores at load 59 | Alate | Polars |
| --- | --- | --- |
| Read | 1.25 s | 0.14 |
| Write | 1.72 | 0.38 |
| Group | 0.87 | 0.31 |
| Sort | 4.04 | 1.30 |
| Window | 3.17 | 0.41 |

**That version missed the target**; see [table-conversion.md](table-conversion.md) for the present one. Checking the memory limit once per 4 MB instead of per string, and writing short strings in place, then took the group from 0.94 to 0.58 s. What stands in the way is the table itself:
vectors of boxed values, with a UTF-32 string per cell. In a profile of reads and groups, the node's single thread had 43% of all samples (encoding 9%, the collector's copy of new strings 7%, allocation checks 8%, page faults 11%),
and DuckDB 28%. Reaching Polars needs columns that stay packed, or at least sending only the columns that a query binds.

## Wrong guesses

- The first version compared the turn without masking the sleep flag, so every helper took its first request for the node's exit.
- `(missing . float)` for a column of only `#f` wrote 0.0, by a cast of false. The comparison with pyarrow found it.
- Writing a chunk's strings directly into the old generation was meant to save the collector's copy. A read still took 1.0-1.4 s of the node's CPU, against 1.1-1.3, because a large table doubles the heap and so causes a major
  collection anyway. It was removed. In that profile the helper's page faults took 26%.
- One thread in a task was not one: DuckDB 2.0 also starts four I/O threads per core. A report of ThreadSanitizer from thread 129 showed that.
- DuckDB 2.0 reads pandas' zoned nanosecond timestamps as a type that the 1.x header lacks.
