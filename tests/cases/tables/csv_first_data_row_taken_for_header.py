# An unclear header raises. In a file without a header, a first row of a date and prices,
# like every other row, becomes the column names, and its values are lost.
# The control has no date column.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

ROW_COUNT = 5
write_file("prices.csv", "".join(
    ("" if IS_CONTROL else f"2027-01-0{4 + index},") + f"18{index}.25,10{index}.75\n"
    for index in range(ROW_COUNT)))
result = run_alate("eval", '(table-row-count (read-csv "prices.csv"))')
check_condition(result.returncode == 1 or result.stdout.strip() == str(ROW_COUNT),
                f"an error or {ROW_COUNT} rows", result.stdout.strip())
