# Csv headerless file with ticker

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** A file of tickers, dates and prices with no header lost its first row.
- **Cause:** One cell of text counted as names.
- **Fix:** A first row with dates exactly above dates raises.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_headerless_file_with_ticker.py
