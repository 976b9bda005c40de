# Exact conversions of tables

## The problem

Model testers found silent wrong answers wherever a table crossed into SQL, Parquet or Python. Each boundary handed unknown input to a lenient conversion of DuckDB or NumPy, and each reader formatted times itself.
The rule is now: **an instant has one text, and a conversion is exact or raises.** `tests/dataframes/test_exact_conversions.py` checks it with seeded inputs against Python's integers and fractions.

## Times

| Option | Result |
| --- | --- |
| A date type in tables | It would remove the whole kind, but changes every stored table and every program that compares dates as text. |
| Midnight is a date if the whole column is midnight | The old rule of Python. The text then depends on other rows, which was one of the bugs. |
| Midnight always has `00:00:00` | pandas stores days as timestamps, so a daily frame would join no CSV file. |
| **Each midnight without a zone is its date** | Chosen. Texts still sort by time. The bound `'2027-01-08 00:00:00'` in a comparison of text now excludes midnight; write the date, or cast. |

`append_canonical_time` serves `parse-dates`, `read-csv`, SQL and Parquet. The Python package has the one other implementation.

## Decimals

DuckDB gives two decimals the common type of their integer and fractional digits. Over 38 digits, it drops fractional ones. Every sum and most products have 38 digits, so no declared width avoids that.

| Option | Result |
| --- | --- |
| The least width that the values need | `sum(price)` is again `DECIMAL(38, s)`, and a UNION of two sums still rounds. |
| One scale with spare digits for all columns | A product adds scales, so four factors of scale 8 leave 6 integer digits. Queries that worked would overflow. |
| Find the rounding casts in `json_serialize_plan` | It refuses a table function of the C interface, and parameters. |
| **Register casts that raise, and repeat the query with a larger scale** | Chosen. A query that needs no more digits keeps its types. The C interface has no generic decimal, so there are 9,880 casts. |

A wrong guess: that every implicit cast goes through the registry. The seeded test showed that the subquery of `IN`, `ANY` and `ALL` does not. `median` and `quantile_cont` round without any cast.
A query with one of those, found in its syntax tree, starts with a scale that holds the product of any two of its decimals.

## Order

A table function of the C interface cannot number its batches, so a parallel scan made `first`, `last`, `list` and some filters arbitrary. A list of the queries that depend on order would never be complete.
One thread now scans each table of a user's query. Sorts, windows and the merging of groups still use all threads, as does `write-parquet`, which sorts by the row index.
A wrong guess was that this sufficed: threads also share the output of a sort, so `first` over a sorted subquery was still arbitrary. A query with `ORDER BY` below its top level then got one thread.
That was wrong too: threads also share a materialized scan, and merge the partial states of many groups in any order. The rule is now a list of what is allowed: one `SELECT` without a subquery or `DISTINCT ON`, with listed functions, and with `ORDER BY` in each window. Any other query has one thread. See [bug-sql-last-is-wrong-with-many-groups.md](bug-sql-last-is-wrong-with-many-groups.md).

## Partitions

Only the `name=value` directories directly above a file count, so that `/data/env=prod/trades/x.parquet` gets no column. Values stay strings: inferred integers would depend on which files a glob matches.

## The cost

CPU time in ms of the client and its helper, as the median of three alternating runs on four threads. The machine had a load of 100 on 32 cores, which hides most of what a scan on one thread costs in wall time.

| Operation | Before | After |
| --- | --- | --- |
| The first query of a helper, which registers the casts | 50 | 110 |
| A query of 100 rows | 2.2 | 2.9 |
| The same with a decimal column, whose syntax tree is searched | 2.0 | 5.8 |
| A group of 1 million rows | 227 | 244 |
| A group over a sorted subquery of 1 million rows, now on one thread | 307 | 340 |
| `read-parquet` of 1 million rows | 880 | 907 |
| `write-parquet` of 1 million rows with a declared `timestamp` | 810 | 1,040 |
| `table-join` of 1 million rows | 52 | 44 |
| 1 million distinct times from pandas | 1,250 | 2,260 |
| 200,000 times with a zone from pandas | 2,160 | 530 |

Parsing pandas' metadata doubled the read of a small file, from 5.6 to 11.8 ms, so it is skipped unless the text has a period or may have a named range.
