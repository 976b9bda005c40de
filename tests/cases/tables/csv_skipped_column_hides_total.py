# A total row raises, also if the column with its label has the type `skip`, which
# docs/tables.md recommends for the index that pandas writes.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

write_file("pnl.csv", ",pnl,delta\nFX,1200.25,3\nRates,300.5,4\nCredit,7.5,4\n"
                      "Grand Total,1508.25,11\n")
column_types = "()" if IS_CONTROL else "((column-1 . skip))"
result = run_alate(
    "eval", f"(column-sum (table-column (read-csv \"pnl.csv\" '{column_types}) 'pnl))")
check_condition(result.returncode == 1 and "row 5" in result.stdout,
                "an error for the total in row 5", f"the sum {result.stdout.strip()}")
