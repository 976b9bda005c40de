# CSV: options that removed data, and numbers with two readings

Model testers found eight misreads. Each is a case in `tests/cases/tables`.

| Case | What happened | Fix |
| --- | --- | --- |
| `csv_header_rows_option_drops_first_data_row` | `header-rows` counted from below a guessed title, so the header swallowed data rows. | If titles were skipped and a further header row may be data, it raises and asks for `skip-rows`. |
| `csv_dropping_total_also_drops_position` | "Total Return Swap" equalled the row above it, and was dropped as a subtotal. | The grand total decides; see below. The error lists every row that the option would drop. |
| `csv_bond_ticks_read_as_thousands` | 110'165 became 110165. | It raises unless some apostrophe in the file cannot be a price in 32nds. 25'000 counts for neither side, so a file of only whole thousands is read as before. |
| `csv_list_column_divides_quantities_by_thousand` | Another column's "1,2" made "1,500" 1.5. | Weak evidence now leaves both separators ambiguous, not only the point. |
| `csv_missing_marker_with_decimal_comma_stays_number` | A title's -99,99 was parsed as -99. | Either separator is a decimal one there. |
| `csv_encoding_drops_last_character` | `iconv` was never flushed, and some converters hold a letter back. | It is. |
| `csv_repeated_header_read_as_data` | A second header was looked for only after a gap. | A row that equals the header raises anywhere. |
| `csv_date_column_refuses_missing_markers` | Dates knew only the empty marker. | They use the markers of numbers. |

**Totals.** The scan decides each row from those above it, so one chance match corrupts every later sum. It now runs again with all name-like labels as data, and with each of up to 16
matched ones as data, and keeps the result that the grand total confirms best. Without a grand total, a name that matches a sum of one term is only suspected, so `drop` raises.

My first version tried alternatives only if a name had matched. A seeded test of 400 books showed two older faults that this missed. The rule "most such labels are names" removed chance
matches after they had already been left out of the sums, so the real total no longer matched and the last position was dropped as a footer. And it removed real subtotals, which then
doubled the book. Both now yield to a grand total that agrees. The test (`test_csv_layouts.py`) fails on the earlier build, and has no wrong table and no error now.

**Costs.** Up to 17 more passes over the numbers, only in a file with such labels and an unconfirmed total. One comparison with the header per row. A small Swiss file whose groups are all
below 320, such as 1'200 and 3'150, now needs `(decimal . #\.)`.

**Not done.** The layouts that docs/tables.md lists as having the bytes of a clean file are unchanged.

A model tester found two first positions that were still dropped as leading totals (`csv_dropping_totals_drops_first_position`). Any later total that has such a row as a term now keeps it.
