# Risk ticker taken for date column

- **Found by:** an independent model tester.
- **Symptom:** With an unnamed date column, the prices of the ticker DAY were taken for dates.
- **Cause:** The example chose the date column by name first.
- **Fix:** It excludes the portfolio's price columns, and prefers a column that parses as dates to a numeric one with such a name.
- **Cost:** None.
- **Tests:** tests/cases/tables/risk_ticker_taken_for_date_column.py
