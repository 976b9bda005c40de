# The Python package

## The problem

A model tester who tried Alate as a new quant could not get a result into Python, except through files. The aims were 50 µs per call and 2 GB/s for arrays.

## A subprocess, not an extension module

A model reviewer's prototype measured 18-29 µs per call over a subprocess, and embedding gained no latency. A subprocess also keeps Alate's signal handlers,
address reservations and threads out of the analyst's process, and needs no wheel per Python version.

| Option for the data | Result |
| --- | --- |
| Text through the notebook's JSON protocol | Not built. Strings would pass through the reader, and floats through text. |
| Arrow IPC | Not built. It would put Arrow into `alate`, and make pyarrow a requirement for a call with two floats. |
| Small values on the socket, and large ones in shared memory | Not built: two paths. |
| One sparse memory file of 16 GiB that both sides map once, and a packet of 16 bytes per request | Chosen. Nothing is ever remapped. Pages above 256 MB are released after each call. |

An array is copied twice: into the buffer, and from there into a heap or a NumPy array. One copy would need Scheme objects in memory that Python can write.

## Ctrl-C

SIGINT to the client was the obvious way, and has two races: it can arrive before the evaluation has begun, or during the next one. A packet on the socket is ordered
with the requests. The evaluator polls for it every 50 ms, and the same check sees the end of the socket when Python is killed. The packet has a number, and is echoed,
so Python can discard whatever replies an exception has left unread.

## What each change gained

At a load average of about 35 on 32 cores, with `bench/python/run.py`:

| Change | Before | After |
| --- | --- | --- |
| Reuse the thunk of a call, until anything is compiled or defined. Compiling its form was 40% of the CPU time. | 75 µs | 47 µs |
| Send equal numeric vectors as one matrix, whose rows are views: 1,000,000 x 4 back to Python | 2,700 ms | 265 ms |
| A text column that repeats returns as a dictionary, so Python creates each distinct string once: a million rows with 500 tickers, at a load of 100 | 260-520 ms | 73-95 ms |
| pandas 3 sends such a column as a dictionary too. Each row still gets its own string in Scheme. | 290-510 ms | 160-250 ms |

A column of distinct strings takes as long as before, within the noise, and 100 rows return 0.1 ms later.

Caching the procedure itself as a handle would be simpler, and wrong after a `set!`.

## Wrong guesses

- A column was packed as integers only if all were fixnums, so one identifier of 2^62 made pandas' column `object`.
- Polars and Arrow convert an integer column with a null to floats, which rounds large identifiers. The nulls are now removed first.
