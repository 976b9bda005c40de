# An oversized store failed the operations of other processes on that box

- **Found by:** A model tester. 0.2.0 passed one run of the case.
- **Symptom:** One process stored 80 MB in a box whose home refused it, and other processes' reads and additions raised the limit error too.
- **Cause:** `CellCombiner` sends the queued operations of a node as one request, and gave the home's refusal to every waiter.
- **Fix:** A refused request applied nothing, so its operations are queued again in order, with half as many writes per request. A write fails
  only if it was the only one in its request. The limit doubles with each other reply.
- **Cost:** An oversized store among n writes is offered about log n times.
- **Tests:** `oversized_store_fails_other_operations`, `oversized_stores_keep_concurrent_additions`.
