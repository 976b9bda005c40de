# Many runaway senders took a node far over its limit

- **Found by:** an independent model tester.
- **Symptom:** 60 clients whose tasks kept 4 MB messages reached 350 MiB with `--max-memory 128M`.
- **Cause:** on a full node, only a payer whose recent allocations were still alive waited for a census. Each new task of the others first
  allocated its message.
- **Fix:** so does a payer that was stopped in the last 5 s, and every payer while the node may be over its limit.
- **Remaining:** the peak is usually 170 to 230 MiB, but one run in 19 reached 263 MiB, above the test's 256. Reviewing every payer at a
  lower threshold gave 137 to 213 MiB in 9 runs, too few to show a difference, and was not kept.
- **Failed attempt:** reviewing every payer once unverified allocations exceed half of the free memory gave 139 to 174 MiB in 16 runs. But a client
  that fills a server with exported cells then got no limit error in 120 s (`test_client_with_more_memory_than_the_server_gets_a_limit_error`).
- **Cost:** in that state, every payer pauses for a cycle of the node collector.
- **Test:** `tests/cases/tasks/runaway_senders_exceed_max_memory.py`.
