# Text among numbers, or a second row that may be header or data, raises. A first data row
# with text in a date column and in a number column is dropped silently as a row of the header.
# In the control, that row is the last.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

EXPECTED = "4"
rows = ["T2,2030-01-15,99.5", "T3,2031-01-15,98.5", "T4,2032-01-15,97.25"]
rows.insert(len(rows) if IS_CONTROL else 0, "T1,Perpetual,TBD")
write_file("bonds.csv", "\n".join(["trade,maturity,price", *rows]) + "\n")
result = run_alate("eval", '(table-row-count (read-csv "bonds.csv"))')
check_condition(result.returncode == 1 or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED}", result.stdout.strip())
