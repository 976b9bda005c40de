# Many runaway senders took a node far over its limit

- **Found by:** an independent model tester.
- **Symptom:** 60 clients whose tasks kept 4 MB messages reached 350 MiB with `--max-memory 128M`.
- **First cause:** on a full node, only a payer whose recent allocations were still alive waited for a census. Each new task of the others first
  allocated its message.
- **Fix:** so does a payer that was stopped in the last 5 s, and every payer while the node may be over its limit. The peak was then 170 to 263 MiB.
- **Second cause:** a worker made that check before it ran the pending actions of a process. A review often ends in such an action, the collection of
  that process's heap, and the process then ran unchecked. A trace showed 17 payers in a row that each added a message in this way.
- **Fix:** the check is repeated after the review has ended, except for a process that is about to handle a limit error. The peak was 159 to 173 MiB in 8 runs on
  an overloaded machine.
- **Failed attempts:** reviewing every payer at a lower threshold gave 137 to 213 MiB. Reviewing every payer once unverified allocations exceed half of the
  free memory gave 139 to 174 MiB, but a client that fills a server with exported cells then got no limit error in 120 s.
- **Cost:** in that state, every payer pauses for a cycle of the node collector.
- **Test:** `tests/cases/tasks/runaway_senders_exceed_max_memory.py`.
