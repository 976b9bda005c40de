# `read-csv` takes -99 for a missing value only if a title says that it is one. A range such as
# 1-99 in a title that also has the word "missing" turns each -99 into #f. The control has 1-95.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

upper_bound = 95 if IS_CONTROL else 99
write_file("pnl.csv", f"Percentiles 1-{upper_bound} with missing days omitted\n\n"
                      "desk,low,high\nfx,-99,1\nrates,2,7\n")
result = run_alate("eval", '(table-column (read-csv "pnl.csv") \'low)')
check_equal("the column low", "#(-99 2)", result.stdout.strip())
