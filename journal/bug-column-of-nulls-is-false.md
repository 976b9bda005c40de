# A column of only nulls is false (open)

- **Found by:** A model tester.
- **Symptom:** On a day without any price, `price IS NULL` selects no row, `sum(price)` is 0, and Python receives `False`.
- **Cause:** `#f` is both false and missing, and a table has no column types.
- **Why it is open:** The tables "no trade is closed" and "no trade has a price" are `equal?`, yet `sum(x)` must be 0 for one and null for the other. So no conversion is right for both.

| Option, judged but not built | Objection |
| --- | --- |
| Null instead of false | `WHERE NOT is_closed` silently selects no row. |
| Infer the type from its use in the query | `sum(x)`, `count(x)` and `x = 0` are valid for both. |
| Run both readings, and raise if they differ | Documented queries on booleans raise on the days when all are false, and `random()` or an unordered result differs anyway. |
| Readers remember their null vectors | The answer changes when a table is filtered, sent or stored. |
| Column types in the table's record | Right, but it changes stored tables and every procedure that builds one. |

`write-parquet` has an exact way: any type in `column-types` but `boolean` makes such a column null.

- **Test:** `tests/cases/tables/column_of_nulls_is_false_in_sql.scm`, an expected failure.
