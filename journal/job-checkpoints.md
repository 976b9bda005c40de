# Job checkpoints

## Problem

A job whose coordinator was lost or drained started again from its beginning. For a map of eight hours, one reboot cost up to eight hours,
and a rolling upgrade waited for the job or repeated it.

## Roofline

A checkpoint is one stored file and one catalog transaction, so it costs what a `dataset-put!` of the process and its results costs: a few
milliseconds for kilobytes, and about 10 ms more per megabyte. The repeated work is the interval, plus the tasks in progress.

## Design

Every 5 s, the runner writes the job's process, the results of the map that it waits for, and its log to `job/checkpoint/NAME/N`.
The transaction that adds the file updates the job's record and removes the previous file. A job that ends within 5 s pays for one timer.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Format | The stored format, which every release reads, or the wire archive of a migration | The wire archive. It already keeps globals, cells, ports and identity exactly, and the stored format refuses some of them. |
| A checkpoint of another executable | Convert it, try it, or ignore it | Ignore it unless the wire version is equal. The job then restarts, as it did before, which is slow and never wrong. |
| The map in progress | Store the task group with its arguments, or only its results | Only the results. The resumed process has the arguments, and builds the remaining tasks again in Scheme. Child counts and seeds are rewound, so the tasks get the same random streams. |
| Growth of the results | Append deltas, or rewrite the file | Rewrite it. One file needs no chain and no compaction, and a backup copies it like any job file. The interval is at least 10 times the duration of a checkpoint, which bounds the cost at 10%. |
| Other processes of the job | Never checkpoint after a spawn, or ask the servers | Ask, and only if the job has had such processes. A task that outlives its map by a millisecond would otherwise prevent checkpoints for ever. |
| A checkpoint that is useless | Fail the job, or restart it | A resumed run that cannot read its file for 15 s, stalls, or needs a lost node starts from the beginning. A checkpoint thus never fails a job that a restart would finish. |

## Wrong guesses

- **"Short tasks finish one after the other."** An executor started a task whenever a worker's slice ended, so 300 tasks of 20 ms on one thread had all
  started after 1.3 s, and most finished between 5.6 and 6.6 s. A checkpoint had nothing to record. See [ephemeral-servers.md](ephemeral-servers.md#tasks-that-finish-in-order).
- **"An idempotent job needs no claim."** It does not for exclusion, but a checkpoint must know that an effect has begun. The claim is now granted locally.
- **"The restart check sees the thunk's references."** It listed those of a field that was always empty.

## Measurements

Three machines of one thread on one shared machine at a load average over 100. One run each.

| Case | Result |
| --- | --- |
| SIGKILL of the runner's machine, 11 s into a map of 23 ms tasks | Resumed after 5.1 s. 184 of 1,652 tasks, or 1.2 s, ran again. |
| A drain at the same point | It took 0.24 s, and no finished task ran again. |
| Median latency of 600 jobs with a map of 100 | 10.4 ms, against 11.5 ms before checkpoints |

## Current rules and thresholds

The file is an archive in the wire encodings. It commits with the job's record, by compare-and-set, and that transaction removes the previous file. The next run imports the process in place of its own, with a new log port and an empty map (`%run-job-map`).
