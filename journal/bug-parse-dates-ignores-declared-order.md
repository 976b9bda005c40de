# Parse dates ignores declared order

- **Found by:** an independent model tester.
- **Symptom:** `01.02.2027` with `'month-first` was 1 February.
- **Cause:** A point forced day-first order inside the parser.
- **Fix:** Points decide only when no order is given and no date shows one.
- **Cost:** `days-between` and the like refuse an ambiguous date with points, as they do with slashes.
- **Tests:** tests/cases/tables/parse_dates_ignores_declared_order.py, tests/scheme/data/dates_test.scm
