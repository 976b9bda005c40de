# The first data row of a CSV file is taken for part of the header

- **Found by:** A tester, which is a model. The trailer was another model's lead.
- **Symptom:** A first row such as `38259P508,B020QX2,` or `BP,` above numeric identifiers was dropped. One with text for a number and a comment in an unnamed column replaced the header. `,End of report,` below a table with an empty first column became a row.
- **Cause:** Text above numbers counted as labels or units, also where it may be identifiers above identifiers. A header that is narrower than the next row counted as a title, also if it has the width of the data. A trailer was recognized only in column 1.
- **Fix:** These ambiguous rows raise, with the option for each reading. A trailer is recognized in the table's own first column.
- **Cost:** `USD,` as a row of units above a first column of integers and an unlabelled column now needs `header-rows`.
- **Failed attempts:** The first rule, any upper-case text above integers, refused the header row `,FY24,FY24` and missed three variants. A second tester found those.
- **Tests:** `csv_first_row_of_identifiers_dropped`, `csv_first_ticker_taken_for_unit`, `csv_unnamed_comment_column_replaces_header`, `csv_trailer_beside_empty_first_column`, `csv_hyphenated_identifiers_dropped`, `csv_second_comment_replaces_header`, `csv_ticker_in_second_column_taken_for_unit`, `csv_uppercase_second_header_row_raises`.
