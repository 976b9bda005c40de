# INT96 timestamps lose their nanoseconds

- **Found by:** A model tester.
- **Symptom:** Ticks from Impala or Spark that differ by nanoseconds got one time.
- **Cause:** DuckDB reads the type as microseconds by default.
- **Fix:** A first pass looks for a fraction of a microsecond, and selects nanoseconds if it finds one. Nanoseconds always would refuse the common end date 9999-12-31. A read of both kinds at once raises.
- **Cost:** INT96 columns are read twice.
- **Test:** `test_int96_timestamps_keep_nanoseconds_and_distant_years` in `tests/dataframes/test_exact_conversions.py`.
