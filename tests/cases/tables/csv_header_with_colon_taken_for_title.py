# `read-csv` reads an ordinary file with no options. If a column name contains ": " or ends with a
# colon, and the first data row is text, the header is dropped as a title and the first data row
# becomes the header. The control has no colon.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

colon = "" if IS_CONTROL else ":"
write_file("ratings.csv", f"ticker,Rating{colon} S&P,Rating{colon} Fitch\n"
                          "IBM,A,AA\nBP,BBB,A\nXOM,AA,AA\n")
result = run_alate("eval", '(map car (table->rows (read-csv "ratings.csv")))')
check_equal("the first column", '("IBM" "BP" "XOM")', result.stdout.strip())
