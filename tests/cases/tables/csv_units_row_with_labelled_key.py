# `read-csv` needs no options for a header with a row of units. If that row has a capitalized label
# above a column of text, it is read as data: the numbers become strings, or a longer file raises.
# The control has no such label.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

label = "" if IS_CONTROL else "Identifier"
write_file("prices.csv", f"id,date,price\n{label},yyyy-mm-dd,USD\n"
                         "A,2027-01-04,1\nB,2027-01-05,2\nC,2027-01-06,2\n")
result = run_alate("eval", '(table-column (read-csv "prices.csv") \'price)')
check_equal("the column price", "#(1 2 2)", result.stdout.strip())
