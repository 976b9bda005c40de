# Joins, aggregates and pivots

Tables had no join or pivot, and `table-group-by` built a list of row indexes per group in Scheme.

Four built-ins do the work per row: assign group indexes, match rows, gather a column and split a column. The rest is Scheme, so
an aggregate is any procedure of vectors, and is preemptible. No other design was measured. A join counts its rows before it allocates,
so an accidental many-to-many join raises a limit error at once.

2 million rows, 41 string keys, 13 integer keys, and 100,000 integer keys for the join. Range of three runs in ms, with equal
spot-checked results, at a load average of 58 on 32 cores, so the ratios are rough.

| Operation | Alate | pandas |
| --- | --- | --- |
| Quantile by desk, `table-aggregate` | 130-189 | 239-328 |
| Quantile by desk, `table-group-by` | 196-401 | 239-328 |
| Sum by two keys | 146-150 | 130-163 |
| Pivot | 150-168 | 193-353 |
| Inner join | 336-548 | 137-162 |

The join misses the target of 2x; later runs took 356-749 ms. A profile shows 41% in `match_rows`, 31% in the kernel initializing
new pages, and 6% in the collector.

Dates stay ISO strings and booleans are not inferred, because existing programs treat such columns as strings. The column type `date` converts
on request. Open: spreadsheet serial dates read as integers, and the row of units `,,-` reads as a row of missing values.
