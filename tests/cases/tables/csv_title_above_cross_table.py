# `read-csv` skips title rows, or raises if a row may be either a title or the header, also above a
# cross table with an empty corner cell and years as column names.
# In the control, the corner cell has a name.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

corner = "desk" if IS_CONTROL else ""
write_file("pnl.csv", "As of,2027-01-08,,\n,,,\n"
                      f"{corner},2025,2026,2027\nFX,20,18,17\nRates,21,19,18\n")
result = run_alate("eval", """
(define table (read-csv "pnl.csv"))
(column-sum (table-column table (last (table-column-names table))))""")
check_condition(result.stdout.strip() == "35" or "read-csv: pnl.csv: row" in result.stdout,
                "the sum 35, or an error with the row", result.stdout.strip())
