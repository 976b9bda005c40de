# Traces of maps

## Problem

Nothing could say why one map was slow. `profile` counts CPU by procedure, and the benchmark's phases needed hand-wrapped results. The summary must exist for every job and every slow map, and nobody knows in advance which map will be slow, so it has to be always on and nearly free.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How times reach the caller | Ask every server afterwards; a frame per executor; in the reports | In the reports, which relays already merge. Asking costs 150 requests per map of a job, and a client has no channel to most executors. A report grows by about 60 bytes, and a direct result by about 12. |
| What is read per task | New clock readings; those that exist | Admission already read the clock at a task's start and exit. The wall clock is read once per range, and the compiler's timer only when it runs. |
| The two directions of the network | Halve the remainder; time each wait for a segment; wall clocks | Wall clocks, clamped by the caller so that the phases add up to what it saw. Halving is wrong for a large capture or a large result, which are the cases of interest. Skew can only move time between `transferring` and `returning`. |
| Nested maps, spawned processes and `async` under `trace-tasks` | Return their summaries with each result; the measurement that `time` already starts on every server | The latter. It adds nothing to an untraced map. |
| Nested maps of a job | The same broadcast; a pull at its end; a push | A push to the job's node, at once and then every 0.1 s. The others would add a round trip to every job. The last 0.1 s may be missing. |
| Where slow maps are kept | The catalog; memory | The memory of two servers. 400 analysts could make 72,000 an hour. A job's trace is part of its outcome record. |
| The page's jobs | List the catalog every second; follow it | Follow it, from the first request. A listing reads every inline result. |

A sum of 500 empty tasks cost the servers 4.3, 5.9 and 4.7 µs per task before, and 4.6, 5.1 and 4.0 with traces and scopes, in alternating runs. The client stayed at 0.9-1.1.
Tasks that each send their own report, such as the parents of nested maps, cost the client 0.4 µs more.

A first run showed that it separates causes: a 24 MB capture was 42.5 ms of `transferring`, and 4 MB results 15.7 ms of `returning`.

## Not done

The slowest task of a running map is the one that has not finished, and a trace has only those that have. An `async` is no map, and has no entry.

## Current rules and thresholds

Two servers keep each map of over a second in memory for an hour, up to 8,192 per server. `alate top --by map` lists them, the running ones included.
