# Risk unpadded hours order

- **Found by:** an independent model tester.
- **Symptom:** `9:30` sorted after `15:30`, and the example's value at risk was 7540.93 instead of 990.94.
- **Cause:** `parse-dates` kept the time as written.
- **Fix:** It writes two digits for the hour, converts AM and PM, and uses one separator for the column.
- **Cost:** Such times are no longer returned as written.
- **Tests:** tests/cases/tables/risk_unpadded_hours_order.py, tests/scheme/data/dates_test.scm
