# `last` is wrong with many groups

- **Found by:** A model tester.
- **Symptom:** With 20,000 groups and three or more threads, `last(price)` was an earlier price in every group.
- **Cause:** Probably DuckDB merges the partial states of a group in any order. One thread gives the right result.
- **Fix:** Only a query that is known to be independent of order has several threads. See [exact-table-conversions.md](exact-table-conversions.md).
- **Test:** `tests/cases/connectors/sql_last_is_wrong_with_many_groups.py`.

## The cost

Wall time in ms with four threads, in three alternating runs, on a machine with a load of 90 on 32 cores. The load hides most of the loss of parallelism. "Before" precedes every fix of SQL, so it also lacks the scan on one thread.

| Query | Before | After |
| --- | --- | --- |
| `sum` of 100 rows, whose syntax tree is now searched | 1.5 to 2.1 | 4.6 to 7.5 |
| `first` of 100 rows, which also changes the thread count | 1.0 to 1.7 | 7.3 to 10.7 |
| `last` of 1 million rows in 20,000 groups | 44 to 64 | 33 to 61 |
| `lag` of 1 million rows | 121 to 306 | 181 to 281 |
| The same in a subquery, now on one thread | 156 to 228 | 222 to 338 |
